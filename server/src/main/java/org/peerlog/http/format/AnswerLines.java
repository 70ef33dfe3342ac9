package org.peerlog.http.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Verdict;
import org.peerlog.value.Int;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * Writes an answer as lines of JSON, in memory. Text is UTF-8 already, so a cell is copied, never
 * decoded. Batches that follow one another share a line. Not thread-safe.
 */
public final class AnswerLines {
  private static final JsonFactory JSON = new JsonFactoryBuilder().rootValueSeparator("").build();

  private final Memory written = new Memory();
  private final JsonGenerator json;
  private boolean inRows;

  public AnswerLines(List<String> columns) {
    try {
      json = JSON.createGenerator(written);
      json.writeStartObject();
      json.writeFieldName("columns");
      json.writeArray(columns.toArray(String[]::new), 0, columns.size());
      endLine();
    } catch (IOException e) {
      throw impossible(e);
    }
  }

  /** The row that is {@code width} cells from {@code from}. */
  public void row(Value[] cells, int from, int width) {
    try {
      if (!inRows) {
        json.writeStartObject();
        json.writeArrayFieldStart("rows");
        inRows = true;
      }
      json.writeStartArray();
      for (int i = from; i < from + width; i++) {
        switch (cells[i]) {
          case Text text when Utf8.isValid(text.utf8()) ->
              json.writeUTF8String(text.utf8(), 0, text.utf8().length);
          // Only a member that breaks the protocol can send this. The line must still be JSON.
          case Text garbled -> json.writeString(garbled.toString());
          case Int number -> json.writeNumber(number.value());
        }
      }
      json.writeEndArray();
    } catch (IOException e) {
      throw impossible(e);
    }
  }

  public int size() {
    return written.size() + json.getOutputBuffered();
  }

  /** Hands over all that was written, as whole lines. */
  public ByteBuffer take() {
    try {
      endRows();
      json.flush();
      return written.take();
    } catch (IOException e) {
      throw impossible(e);
    }
  }

  /**
   * Hands over the rest, with the verdict after it.
   *
   * @param queryId null if the query never ran
   */
  public ByteBuffer finish(Verdict verdict, @Nullable String queryId, boolean withWork) {
    try {
      endRows();
      json.writeStartObject();
      json.writeStringField("status", verdict.isComplete() ? "complete" : "incomplete");
      missing(verdict.missing());
      versions(verdict.versions());
      stats(verdict.stats());
      if (withWork) {
        work(verdict.work());
      }
      if (queryId != null) {
        json.writeStringField("query_id", queryId);
      }
      endLine();
      json.close();
      return written.take();
    } catch (IOException e) {
      throw impossible(e);
    }
  }

  private void missing(List<Missing> all) throws IOException {
    json.writeArrayFieldStart("missing");
    for (Missing missing : all) {
      json.writeStartObject();
      json.writeStringField("peer", missing.peer());
      json.writeStringField("reason", missing.reason().code());
      json.writeStringField("detail", missing.detail());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void versions(Map<String, Long> versions) throws IOException {
    json.writeObjectFieldStart("versions");
    for (var peer : versions.entrySet()) {
      json.writeNumberField(peer.getKey(), peer.getValue());
    }
    json.writeEndObject();
  }

  private void stats(Verdict.Stats stats) throws IOException {
    json.writeObjectFieldStart("stats");
    json.writeNumberField("rows", stats.rows());
    json.writeNumberField("peers", stats.peers());
    json.writeNumberField("messages", stats.messages());
    json.writeNumberField("bytes", stats.bytes());
    json.writeNumberField("facts_read", stats.factsRead());
    json.writeNumberField("tuples_shipped", stats.tuplesShipped());
    json.writeNumberField("hops", stats.hops());
    json.writeNumberField("attempts", stats.attempts());
    json.writeNumberField("elapsed_ms", stats.elapsedMillis());
    json.writeEndObject();
  }

  private void work(Map<String, Verdict.Work> work) throws IOException {
    json.writeObjectFieldStart("work");
    for (var peer : work.entrySet()) {
      json.writeObjectFieldStart(peer.getKey());
      json.writeNumberField("facts_read", peer.getValue().factsRead());
      json.writeNumberField("tuples_shipped", peer.getValue().tuplesShipped());
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private void endRows() throws IOException {
    if (inRows) {
      json.writeEndArray();
      endLine();
      inRows = false;
    }
  }

  private void endLine() throws IOException {
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private static AssertionError impossible(IOException e) {
    return new AssertionError("memory can always be written", e);
  }

  /** Gives its array away instead of copying it. */
  private static final class Memory extends ByteArrayOutputStream {
    ByteBuffer take() {
      var lines = ByteBuffer.wrap(buf, 0, count);
      buf = new byte[0];
      count = 0;
      return lines;
    }
  }
}
