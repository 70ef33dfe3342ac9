package org.peerlog.bench.peerlog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.check.Digest;
import org.peerlog.bench.report.Json;

/**
 * Digests an answer as it streams in. Batches of plain texts and dates, which are nearly all of the
 * bytes, are hashed where they lie; any other line goes through a JSON parser.
 */
class AnswerReader implements Connections.Body {
  private static final byte[] BATCH = "{\"rows\":[".getBytes(US_ASCII);

  private static final byte[] DATE = "{\"date\":".getBytes(US_ASCII);

  /** An audit is compared up to its {@code Note}, as the rivals give it. */
  private static final int MOST_COLUMNS = 8;

  private final Digest.Builder digest = new Digest.Builder();
  private byte[] line = new byte[4096];
  private int length;
  private @Nullable JsonNode verdict;

  @Override
  public void accept(ByteBuf bytes) throws IOException {
    while (bytes.isReadable()) {
      int toNewline = bytes.bytesBefore((byte) '\n');
      int count = toNewline < 0 ? bytes.readableBytes() : toNewline + 1;
      if (length + count > line.length) {
        line = Arrays.copyOf(line, Math.max(length + count, 2 * line.length));
      }
      bytes.readBytes(line, length, count);
      length += count;
      if (toNewline >= 0) {
        endLine();
      }
    }
  }

  Digest digest() {
    return digest.build();
  }

  /** Call when the stream has ended. */
  JsonNode verdict() throws IOException {
    endLine();
    if (verdict == null) {
      throw new IOException("the stream ended without a verdict");
    }
    return verdict;
  }

  private void endLine() throws IOException {
    while (length > 0 && (line[length - 1] == '\n' || line[length - 1] == '\r')) {
      length--;
    }
    if (length > 0 && !readPlainBatch()) {
      JsonNode json = Json.MAPPER.readTree(line, 0, length);
      if (json.has("status")) {
        verdict = json;
      } else {
        json.path("rows").forEach(row -> readRow(row, digest));
      }
    }
    length = 0;
  }

  /** Digests a row that needed the parser, as any with a number does. */
  void readRow(JsonNode row, Digest.Builder digest) {
    for (int column = 0; column < Math.min(row.size(), MOST_COLUMNS); column++) {
      JsonNode value = row.get(column);
      if (value.isIntegralNumber()) {
        digest.integer(value.asLong());
      } else if (value.has("date")) {
        digest.text(value.get("date").asText());
      } else {
        digest.text(value.isTextual() ? value.asText() : "not a value: " + value);
      }
    }
    digest.endRow();
  }

  /** False, having digested nothing, unless the line is compact rows of unescaped text. */
  private boolean readPlainBatch() {
    int end = length - 2;
    if (end <= BATCH.length
        || !Arrays.equals(line, 0, BATCH.length, BATCH, 0, BATCH.length)
        || line[end] != ']'
        || line[end + 1] != '}') {
      return false;
    }
    var batch = new Digest.Builder();
    int at = BATCH.length;
    while (line[at++] == '[') {
      int column = 0;
      do {
        boolean isDate =
            Arrays.equals(line, at, Math.min(end, at + DATE.length), DATE, 0, DATE.length);
        at += isDate ? DATE.length : 0;
        if (line[at++] != '"') {
          return false;
        }
        int from = at;
        while (at < end && line[at] != '"' && line[at] != '\\') {
          at++;
        }
        if (line[at] != '"') {
          return false;
        }
        if (column++ < MOST_COLUMNS) {
          batch.text(line, from, at);
        }
        at++;
        if (isDate && line[at++] != '}') {
          return false;
        }
      } while (line[at++] == ',');
      if (line[at - 1] != ']') {
        return false;
      }
      batch.endRow();
      if (at == end) {
        digest.addAll(batch.build());
        return true;
      }
      if (line[at++] != ',') {
        return false;
      }
    }
    return false;
  }
}
