package org.peerlog.server.http.format;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Invariants;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.server.http.exchange.Refusal;

/** Any body is read or refused; and rows that were read come back the same from an answer. */
public final class JsonFuzzer {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private JsonFuzzer() {}

  public static void fuzzerTestOneInput(byte[] body) throws IOException {
    var _ =
        readOrRefuse(
            bytes ->
                QueryRequest.read(
                    bytes,
                    (_, _) -> {
                      throw Refusal.invalid("there are no forms");
                    }),
            body);
    var _ = readOrRefuse(TokenRequest::read, body);
    Write.Facts facts = readOrRefuse(FactsRequest::read, body);
    if (facts != null) {
      for (List<Value[]> rows : facts.add().values()) {
        checkRoundTrip(rows);
      }
    }
  }

  static void checkRoundTrip(List<Value[]> rows) throws IOException {
    var lines = new AnswerLines(List.of());
    var _ = lines.take();
    rows.forEach(row -> lines.row(Row.of(row)));
    ByteBuffer written = lines.take();
    var read = new ArrayList<List<Value>>();
    for (JsonNode row :
        JSON.readTree(written.array(), written.arrayOffset(), written.limit()).path("rows")) {
      read.add(row.valueStream().map(JsonFuzzer::value).toList());
    }
    Invariants.check(
        read.equals(rows.stream().map(List::of).toList()), "the rows came back as %s", read);
  }

  private static Value value(JsonNode cell) {
    if (cell.isNumber()) {
      return requireNonNull(Numeric.exactly(cell.decimalValue()));
    }
    return cell.isTextual() ? Value.of(cell.asText()) : Dates.of(cell.path("date").asText());
  }

  private static <T> @Nullable T readOrRefuse(Function<byte[], T> reader, byte[] body) {
    try {
      return reader.apply(body);
    } catch (InvalidException refused) {
      return null;
    }
  }
}
