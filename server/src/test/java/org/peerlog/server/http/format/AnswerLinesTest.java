package org.peerlog.server.http.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

class AnswerLinesTest {
  private final ObjectMapper json = new ObjectMapper();

  @Test
  void aTimeOfWritingIsAsJavaWritesIt() throws IOException {
    Map<String, Verdict.Work> work = new HashMap<>();
    LongStream.concat(
            LongStream.of(1, 59, 60, 86_399, 86_400, 253_402_300_799L, 253_402_300_800L),
            new SplittableRandom(1).longs(2000, 1, 300_000_000_000L))
        .forEach(seconds -> work.put("" + seconds, new Verdict.Work(0, 0, seconds, 0)));
    var lines = new AnswerLines(List.of(), true);
    lines.endAsForm(1);

    var verdict = new Verdict(List.of(), Map.of(), Verdict.EMPTY.stats(), work);
    ByteBuffer body = lines.finish(verdict, Dates.TODAY, null, false, null);

    JsonNode times =
        json.readTree(body.array(), body.arrayOffset(), body.limit()).get("written_at");
    work.forEach(
        (peer, done) ->
            assertThat(times.path(peer).asText())
                .isEqualTo(Instant.ofEpochSecond(done.writtenSeconds()).toString()));
  }

  @Test
  void everyByteAtEveryPlaceOfATextIsReadBackAsItWas() throws IOException {
    var lines = new AnswerLines(List.of());
    var _ = lines.take();
    for (int length = 1; length <= 17; length++) {
      for (int choice = 0; choice < 256 * length; choice++) {
        var bytes = new byte[length];
        Arrays.fill(bytes, (byte) '#');
        bytes[choice / 256] = (byte) choice;
        var text = new Text(bytes);

        lines.row(Row.of(text, Value.of(""), Value.of("between"), text).copy());

        ByteBuffer line = lines.take();
        JsonNode row = json.readTree(line.array(), line.arrayOffset(), line.limit()).at("/rows/0");
        assertThat(row.valueStream().map(JsonNode::textValue).toList())
            .isEqualTo(List.of(text.toString(), "", "between", text.toString()));
      }
    }
  }
}
