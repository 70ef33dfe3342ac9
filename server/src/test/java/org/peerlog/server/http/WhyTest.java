package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.proof.Proof;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

class WhyTest {
  private static final Text PREMISE = Proof.withheld(Value.of("smelt"));

  @Test
  void aMalformedProofFromAnotherMemberIsRefusedAndIsNoFaultOfTheNode(@TempDir Path folder)
      throws Exception {
    byte[] sound = PREMISE.utf8();
    List<Value> malformed = new ArrayList<>(List.of(Value.of(7), restingOn(Value.of("no proof"))));
    for (int length = 0; length <= sound.length + 1; length++) {
      if (length != sound.length) {
        malformed.add(restingOn(new Text(Arrays.copyOf(sound, length))));
      }
    }

    try (var api = new TestApi(folder, TestApi.ROOMY)) {
      for (Value proof : malformed) {
        TestApi.Reply reply = why(api, proof);
        assertThat(reply.status()).isEqualTo(503);
        assertThat(reply.json().at("/error/message").asText()).contains("malformed proof");
      }
      assertThat(why(api, restingOn(PREMISE)).json().at("/proof/from/0/by").asText())
          .isEqualTo("withheld");
    }
  }

  @Test
  void aRelayedStepThatItsPeerDoesNotConfirmIsRefusedByName(@TempDir Path folder) throws Exception {
    try (var api = new TestApi(folder, TestApi.ROOMY)) {
      var reply =
          new FutureTask<>(
              () -> api.asOwner("POST /why", "{\"query\": \"?- e(N, T).\", \"row\": [1, \"x\"]}"));
      Thread.startVirtualThread(reply);
      Text draft = restingOn(step("forge", "sound", step("smelt", "passed")));
      Queries.Client first = api.asked().listener();
      first.began(
          () ->
              new Verdict(
                  List.of(),
                  Map.of("smelt", 4L),
                  TestApi.COMPLETE.stats(),
                  Map.of("smelt", new Verdict.Work(0, 0, 0, 77))));
      first.rows(List.of(Row.of(draft)));

      TestApi.Asked again = api.asked();
      assertThat(again.question().asOf()).containsEntry("smelt", 4L);
      assertThat(again.question().epochs()).containsEntry(new Question.Version("smelt", 4), 77L);
      again.listener().verdict(TestApi.COMPLETE);
      assertThat(reply.get().status()).isEqualTo(503);
      assertThat(reply.get().json().at("/error/message").asText())
          .contains("forge rests a step on passed() at smelt");
    }
  }

  private static Text step(String peer, String relation, Text... premises) {
    return Proof.of(
        new Proof.Claim(Proof.By.RULE, Value.of(peer), relation, List.of()), List.of(premises));
  }

  @Test
  void aReplyComesEvenIfTheEngineGivesNoVerdict(@TempDir Path folder) throws Exception {
    try (var api = new TestApi(folder, TestApi.ROOMY)) {
      String body = "{\"query\": \"?- e(N, T).\", \"row\": [1, \"x\"], \"deadline_ms\": 1}";
      assertThat(api.asOwner("POST /why", body).status()).isEqualTo(429);
      assertThat(api.asked().cancelled()).isTrue();
    }
  }

  @Test
  void aRowOfAnIncompleteAnswerIsNotTakenToBeWithinItsLimit(@TempDir Path folder) throws Exception {
    try (var api = new TestApi(folder, TestApi.ROOMY)) {
      String body =
          """
          {"query": "?- e(N, T) order by N limit 1.", "row": [5, "x"], "deadline_ms": 3000}
          """;
      Row found = Row.of(Value.of(5), Value.of("x"));
      assertNamesTheMissingPeer(withoutSmelt(api, body, found, Missing.Reason.DENIED), 403);
    }
  }

  @Test
  void anIncompleteFormNeitherDeniesARowNorProvesAFindingThatRestsOnWhatIsMissing(
      @TempDir Path folder) throws Exception {
    try (var api = new TestApi(folder, TestApi.ROOMY)) {
      api.copy.programAtItsVersion = Program.parse(".decl e(n: int, t: text). accepted(any).");
      ((ArrayNode) api.services.savedQueries().get("queries"))
          .add(
              TestApi.parse(
                  """
                  {"id": "audit", "query": "?- e(P, M).", "judge": {"part": "P", "maker": "M"}}
                  """));
      Row reached =
          Row.of(
              Stream.concat(
                      Stream.of(Value.of(0)),
                      Stream.of("bolt", "smelt", "", "", "", "", "", "", "").map(Value::of))
                  .toArray(Value[]::new));
      for (String status : List.of("no certificate", "no evidence from its maker (denied)")) {
        String body =
            """
            {"form": "audit", "row": ["bolt", "smelt", "%s", "", "", ""], "deadline_ms": 3000}
            """
                .formatted(status);
        assertNamesTheMissingPeer(withoutSmelt(api, body, reached, Missing.Reason.DENIED), 403);
        assertNamesTheMissingPeer(
            withoutSmelt(api, body, reached, Missing.Reason.UNREACHABLE), 503);
      }
    }
  }

  private static void assertNamesTheMissingPeer(TestApi.Reply reply, int status) {
    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.json().at("/error/message").asText()).contains("incomplete: smelt");
  }

  /** Asks why, and has the engine give one row and then an incomplete verdict. */
  private static TestApi.Reply withoutSmelt(
      TestApi api, String body, Row row, Missing.Reason reason) throws Exception {
    var reply = new FutureTask<>(() -> api.asOwner("POST /why", body));
    Thread.startVirtualThread(reply);
    Queries.Client listener = api.asked().listener();
    listener.rows(List.of(row));
    listener.awaitsPeer();
    List<Missing> missing = List.of(new Missing("smelt", reason, "it can't be read"));
    listener.verdict(new Verdict(missing, Map.of(), TestApi.COMPLETE.stats(), Map.of()));
    return reply.get();
  }

  private static Text restingOn(Text premise) {
    return Proof.of(
        new Proof.Claim(Proof.By.QUERY, Value.of("acme"), "", List.of()), List.of(premise));
  }

  private static TestApi.Reply why(TestApi api, Value proof) throws Exception {
    var reply =
        new FutureTask<>(
            () -> api.asOwner("POST /why", "{\"query\": \"?- e(N, T).\", \"row\": [1, \"x\"]}"));
    Thread.startVirtualThread(reply);
    api.asked().listener().rows(List.of(Row.of(proof)));
    return reply.get();
  }
}
