package org.peerlog.server.http.load;

import io.vertx.core.MultiMap;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.fileupload.MultipartStream;
import org.apache.commons.fileupload.ParameterParser;
import org.apache.commons.io.output.ProxyOutputStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.server.http.exchange.BodyHeaders;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.exchange.TextBody;
import org.peerlog.supply.feed.csv.FeedFiles;
import org.peerlog.supply.feed.csv.Input;
import org.peerlog.supply.feed.text.BlockChecksums;

/**
 * The parts of a {@code multipart/form-data} body, each in a temporary file until this is closed.
 *
 * <p>Invariant: a name that the client gives, in a part or in its mapping file, is never a path.
 */
final class UploadedFiles implements Closeable {
  /** Its path, its names, and what the reader and the report keep of it. */
  private static final int PART_BYTES = 8 << 10;

  private static final int MOST_HEADER_BYTES = 2 << 10;
  private static final int BUFFER_BYTES = 64 << 10;

  private final Path folder;
  private final MemoryAccount memory;
  private final List<Path> saved = new ArrayList<>();
  private final List<Input> data = new ArrayList<>();
  private final Map<String, Input> byName = new HashMap<>();
  private @Nullable Input mapping;

  UploadedFiles(Path folder, MemoryAccount memory) {
    this.memory = memory;
    this.folder = folder;
  }

  /** The boundary between the parts of a body of this type. */
  static byte[] boundary(@Nullable String contentType) {
    String boundary = parameters(String.valueOf(contentType)).get("boundary");
    if (boundary == null || !boundary.matches("[ -~]{1,70}")) {
      throw Refusal.invalid("send the files as multipart/form-data, as curl -F file=@bom.csv does");
    }
    return boundary.getBytes(StandardCharsets.US_ASCII);
  }

  /**
   * @throws IOException if the body ends before its last boundary
   */
  FeedFiles receive(InputStream body, byte[] boundary) throws IOException {
    var parts = new MultipartStream(body, boundary, BUFFER_BYTES, null);
    parts.setHeaderEncoding("UTF-8");
    parts.setPartHeaderSizeMax(MOST_HEADER_BYTES);
    for (boolean hasPart = parts.skipPreamble(); hasPart; hasPart = parts.readBoundary()) {
      MultiMap headers = headersOf(parts.readHeaders());
      BodyHeaders.check(headers);
      Map<String, String> given = parameters(String.valueOf(headers.get("Content-Disposition")));
      Charset label = TextBody.charsetOf(headers.get("Content-Type"));
      var checksums = new BlockChecksums();
      Input input = add(given.get("name"), given.get("filename"), label, checksums);
      try (OutputStream out = checksums.recording(open(input.path()))) {
        parts.readBodyData(out);
      }
    }
    body.transferTo(OutputStream.nullOutputStream());
    return new FeedFiles(data, null, mapping, name -> byName.get(baseName(name)));
  }

  private static MultiMap headersOf(String lines) {
    MultiMap headers = MultiMap.caseInsensitiveMultiMap();
    for (String line : lines.replaceAll("\\r\\n[ \\t]", " ").lines().toList()) {
      if (line.indexOf(':') > 0) {
        String[] halves = line.split(":", 2);
        headers.add(halves[0].strip(), halves[1].strip());
      }
    }
    return headers;
  }

  private Input add(
      @Nullable String role,
      @Nullable String name,
      @Nullable Charset label,
      BlockChecksums checksums) {
    boolean isData = "file".equals(role) || "frame".equals(role);
    boolean isKnown = isData || "table".equals(role) || ("map".equals(role) && mapping == null);
    if (!isKnown || name == null) {
      throw Refusal.invalid(
          "each part needs a filename, and the name file, frame, table or map; there may be one"
              + " map");
    }
    memory.reserve(PART_BYTES);
    try {
      saved.add(Files.createTempFile(Files.createDirectories(folder), "upload", null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var input = new Input(baseName(name), saved.getLast(), "frame".equals(role), label, checksums);
    if (byName.put(input.name(), input) != null) {
      throw Refusal.invalid("two files are called %s; rename one".formatted(input.name()));
    }
    if (isData) {
      data.add(input);
    } else if ("map".equals(role)) {
      mapping = input;
    }
    return input;
  }

  /** Its failures are unchecked, so that they are not blamed on the client. */
  private OutputStream open(Path file) {
    try {
      return new ProxyOutputStream(Files.newOutputStream(file)) {
        @Override
        protected void beforeWrite(int bytes) {
          DiskReserve.BULK.require(folder, bytes);
        }

        @Override
        protected void handleIOException(IOException e) {
          throw new UncheckedIOException(e);
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String baseName(String name) {
    return name.substring(Math.max(name.lastIndexOf('/'), name.lastIndexOf('\\')) + 1);
  }

  private static Map<String, String> parameters(String header) {
    var parser = new ParameterParser();
    parser.setLowerCaseNames(true);
    return parser.parse(header, ';');
  }

  @Override
  public void close() throws IOException {
    for (Path file : saved) {
      Files.deleteIfExists(file);
    }
  }
}
