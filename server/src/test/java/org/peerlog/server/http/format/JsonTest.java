package org.peerlog.server.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Value;

class JsonTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{\"add\": {\"n\": [[3]]",
        "{\"add\": {\"n\": [[3",
        "{\"add\": [3]}",
        "{\"add\": {\"n\": [[1e-19]]}}",
        "{\"add\": {\"n\": [[{\"date\": \"2027-02-30\"}]]}}",
        "{\"add\": {\"n\": [[{\"date\": \"2027-02-03\", \"zone\": 1}]]}}",
        "{\"add\": {\"n\": [[{}]]}}",
        "{\"add\": {\"n\": [[null]]}}",
        "{\"add\": {\"n\": [[9223372036854775808]]}}",
        "{\"add\": {\"n\": [[\"\\ud800\"]]}}",
        "{\"add\": {\"n\": [[1]], \"n\": [[2]]}}",
        "{\"if_verison\": 7}",
        "{\"if_version\": -1}",
        "{\"if_version\": null}",
        "{} {}"
      })
  void refusesAnythingButAChangeOfFacts(String body) {
    assertThatThrownBy(() -> FactsRequest.read(body.getBytes(UTF_8)))
        .isInstanceOf(InvalidException.class);
  }

  @Test
  void anErrorNamesThePlace() {
    assertThatThrownBy(
            () -> FactsRequest.read("{\"add\": {\"n\": [[1], [2, true]]}}".getBytes(UTF_8)))
        .hasMessageStartingWith("/add/n/1/1 must be text");
  }

  @Test
  void deepNestingIsRefusedAtItsFirstWrongBracket() {
    byte[] body = ("{\"add\": {\"n\": " + "[".repeat(1_000_000)).getBytes(UTF_8);
    assertThatThrownBy(() -> FactsRequest.read(body)).hasMessageStartingWith("/add/n/0/0 must be");
  }

  @Test
  void everyValueSurvivesTheWayOutAndIn() throws IOException {
    var texts = new StringBuilder("🔩部品");
    IntStream.range(0, 256).forEach(texts::appendCodePoint);
    Value[] row = {
      Value.of(texts.toString().repeat(20)),
      Value.of(""),
      Value.of(","),
      Dates.of("0001-02-03"),
      requireNonNull(Numeric.parse("-1234567890123456789.000000000000000001")),
      Value.of(Long.MIN_VALUE),
      Value.of(Long.MAX_VALUE)
    };
    JsonFuzzer.checkRoundTrip(List.of(row, Value.NONE));
  }

  /** An error would halt the node. */
  @Test
  void aBugThatLeavesALineHalfWrittenEndsOnlyThatAnswer() {
    var lines = new AnswerLines(List.of("X"));
    var versions = new HashMap<String, Long>();
    versions.put("acme", null);
    var stats = new Verdict.Stats(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    var broken = new Verdict(List.of(), versions, stats, Map.of());
    Date today = requireNonNull(Date.parse("2027-04-04"));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> lines.finish(broken, today, null, false, null))
          .isInstanceOf(RuntimeException.class);
    }
  }
}
