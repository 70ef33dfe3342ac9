package org.peerlog.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.proof.Proof;
import org.peerlog.value.Row;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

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
  void aReplyComesEvenIfTheEngineGivesNoVerdict(@TempDir Path folder) throws Exception {
    try (var api = new TestApi(folder, TestApi.ROOMY)) {
      String body = "{\"query\": \"?- e(N, T).\", \"row\": [1, \"x\"], \"deadline_ms\": 1}";
      assertThat(api.asOwner("POST /why", body).status()).isEqualTo(429);
      assertThat(api.asked().cancelled()).isTrue();
    }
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
