package org.peerlog.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.MissingNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.client.Answer;
import org.peerlog.client.Outcome;
import org.peerlog.client.Verdict;

class PatientAskerTest {
  @ParameterizedTest
  @CsvSource({
    "deadline, '[2, 20]'",
    "deadline denied, '[2, 20]'",
    "deadline unreachable, [2]",
    "denied, [2]"
  })
  void aLongerDeadlineIsTriedOnceIfMoreTimeCouldHelp(String reasons, String minutes)
      throws Exception {
    var verdict =
        new Verdict(
            Stream.of(reasons.split(" ")).map(why -> new Verdict.Missing("b", why, "")).toList(),
            Map.of(),
            new Verdict.Stats(0, 0, 0, 0, 0, 0, 0, 0, 0),
            MissingNode.getInstance());
    List<Long> asked = new ArrayList<>();
    PatientAsker asker =
        deadline -> {
          asked.add(deadline.toMinutes());
          return new Answer(List.of(), List.of(), new Outcome.Incomplete(verdict));
        };
    assertThat(asker.ask(Duration.ofMinutes(2)).outcome()).isInstanceOf(Outcome.Incomplete.class);
    assertThat(asked).hasToString(minutes);
  }
}
