package org.peerlog.supply.feed.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.apache.commons.io.input.ReaderInputStream;

/**
 * A file that can be read more than once.
 *
 * @param name what its user calls it, which may have folders
 * @param path where it is; the same for the same file
 * @param isFrame whether a client wrote it from values: in UTF-8, with commas and a header, and
 *     with quotes around texts alone
 */
public record Input(String name, Path path, boolean isFrame) {
  public Input(String name, Path path) {
    this(name, path, false);
  }

  String baseName() {
    return name.substring(name.lastIndexOf('/') + 1);
  }

  /** Reading throws a {@link java.nio.charset.CharacterCodingException} for another encoding. */
  InputStream openAsUtf8(Charset encoding) throws IOException {
    return encoding.equals(UTF_8)
        ? Files.newInputStream(path)
        : ReaderInputStream.builder()
            .setReader(Files.newBufferedReader(path, encoding))
            .setCharset(UTF_8)
            .get();
  }

  /** Changes whenever the file is written to. */
  List<Object> stamp() throws IOException {
    var attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return List.of(attributes.size(), attributes.lastModifiedTime());
  }

  /** Names what the first bytes show, since the file's header would only seem to be missing. */
  void refuseOtherFormats(Charset encoding) throws IOException {
    String start;
    try (InputStream in = Files.newInputStream(path)) {
      start = new String(in.readNBytes(4), ISO_8859_1);
    }
    String problem = "";
    if (start.equals("PK\3\4") || start.equals("\320\317\21\340")) {
      problem = "this is a workbook or a zip file; save its sheet as CSV, and give that file";
    } else if (start.startsWith("\37\213")) {
      problem = "this is compressed; unpack it first";
    } else if (start.startsWith("\357\273\277") && !encoding.equals(UTF_8)) {
      problem = "it is marked as UTF-8, but the mapping file says " + encoding;
    } else if (encoding.canEncode()
        && encoding.newEncoder().maxBytesPerChar() == 1
        && hasUtf8Letters()) {
      problem =
          "its letters are those of UTF-8, but the mapping file says %s; give its section encoding = UTF-8"
              .formatted(encoding);
    } else if (encoding.equals(UTF_8) && start.matches("(?s)(\377\376|\376\377|.?\0).*")) {
      problem =
          "it is not UTF-8 text; save it as CSV UTF-8, or name its encoding in the mapping file, as"
              + " in encoding = UTF-16";
    }
    if (!problem.isEmpty()) {
      throw new BadFileException(name, 0, problem);
    }
  }

  /** Any bytes are text in a one-byte encoding, so such a file has two readings. */
  private boolean hasUtf8Letters() throws IOException {
    try (Reader text = Files.newBufferedReader(path, UTF_8)) {
      return text.transferTo(Writer.nullWriter()) < Files.size(path);
    } catch (CharacterCodingException _) {
      return false;
    }
  }
}
