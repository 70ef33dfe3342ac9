package org.peerlog.supply.feed.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.peerlog.supply.feed.text.BlockChecksums;
import org.peerlog.supply.feed.text.Decoder;

/**
 * A file that can be read more than once.
 *
 * @param name what its user calls it, which may have folders
 * @param path where it is; the same for the same file
 * @param isFrame whether a client wrote it from values: in UTF-8, with commas and a header, and
 *     with quotes around texts alone
 * @param label the charset that its sender has named. Many name one for all that they send, so it
 *     only serves to doubt the mapping file
 * @param checksums of a temporary copy
 */
public record Input(
    String name,
    Path path,
    boolean isFrame,
    @Nullable Charset label,
    @Nullable BlockChecksums checksums) {
  public Input(String name, Path path) {
    this(name, path, false, null, null);
  }

  InputStream open() throws IOException {
    InputStream bytes = Files.newInputStream(path);
    return checksums == null ? bytes : checksums.checking(bytes);
  }

  String baseName() {
    return name.substring(name.lastIndexOf('/') + 1);
  }

  /** Reading throws a {@link java.nio.charset.CharacterCodingException} for another encoding. */
  InputStream openAsUtf8(Charset encoding) throws IOException {
    return Decoder.asUtf8(open(), encoding);
  }

  /** Changes whenever the file is written to. */
  List<Object> stamp() throws IOException {
    var attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return List.of(attributes.size(), attributes.lastModifiedTime());
  }

  /** Names what the first bytes show, since the file's header would only seem to be missing. */
  void refuseOtherFormats(Charset encoding) throws IOException {
    String start;
    try (InputStream in = open()) {
      start = new String(in.readNBytes(4), ISO_8859_1);
    }
    String problem = "";
    if (start.equals("PK\3\4") || start.equals("\320\317\21\340")) {
      problem = "this is a workbook or a zip file; save its sheet as CSV, and give that file";
    } else if (start.startsWith("\37\213")) {
      problem = "this is compressed; unpack it first";
    } else if (start.startsWith("\357\273\277") && !encoding.equals(UTF_8)) {
      problem = "it is marked as UTF-8, but the mapping file says " + encoding;
    } else if (hasUtf8Letters(encoding)) {
      problem =
          "its letters are those of UTF-8, but the mapping file says %s; give its section encoding = UTF-8"
              .formatted(encoding);
    } else if (encoding.equals(UTF_8) && start.matches("(?s)(\377\376|\376\377|.?\0).*")) {
      problem =
          "it is not UTF-8 text; save it as CSV UTF-8, or name its encoding in the mapping file, as"
              + " in encoding = UTF-16";
    } else if (label != null && readsOtherwiseAs(label, encoding)) {
      problem =
          "it is sent as %s, but would be read as %s; name its encoding in the mapping file, and send it as that"
              .formatted(label, encoding);
    }
    if (!problem.isEmpty()) {
      throw new BadFileException(name, 0, problem);
    }
  }

  private boolean hasUtf8Letters(Charset encoding) throws IOException {
    if (encoding.equals(UTF_8)) {
      return false;
    }
    try (InputStream text = openAsUtf8(encoding)) {
      IOUtils.consume(text);
      return false;
    } catch (CharacterCodingException e) {
      return e instanceof Decoder.TwoReadingsException;
    }
  }

  private boolean readsOtherwiseAs(Charset other, Charset encoding) throws IOException {
    if (other.equals(encoding) || other.equals(UTF_8) || hasUtf8Letters(other)) {
      return false;
    }
    try (InputStream one = openAsUtf8(encoding);
        InputStream another = openAsUtf8(other)) {
      return !IOUtils.contentEquals(one, another);
    } catch (CharacterCodingException _) {
      return false;
    }
  }
}
