package org.peerlog.server.http.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

class AnswerLinesTest {
  private final ObjectMapper json = new ObjectMapper();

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
