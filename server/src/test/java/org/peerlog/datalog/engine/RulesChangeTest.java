package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** The origin gets a new version after a query has been read, and before it runs. */
class RulesChangeTest {
  private static final String RULES = "part(wing). .export part.";
  private static final String QUERY = "?- part(P), not contains(P, \"rivet\").";

  private final Peers peers = new Peers(RULES).keepingOriginsRules();

  @Test
  void aQueryIsAnsweredByTheRulesThatItWasReadBy() {
    Peers.Answer answer = peers.start(QUERY, false, false);
    peers.writeRulesAtOrigin(RULES + " contains(wing, rivet). .export contains.");
    peers.finish(answer);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("wing");
    assertThat(answer.verdict().versions()).isEqualTo(Map.of("a", 1L));
    assertThat(peers.asAuditor(QUERY).rows()).isEmpty();
  }

  @Test
  void butWhatHasBeenMadePrivateSinceIsDenied() {
    Peers.Answer answer = peers.start(QUERY, false, false);
    peers.writeRulesAtOrigin("part(wing).");

    assertThat(peers.finish(answer).missing()).containsExactly("a denied");
  }

  @Test
  void aWriteOfFactsAloneIsRead() {
    Peers.Answer answer = peers.start(QUERY, false, false);
    peers.write();

    assertThat(peers.finish(answer).verdict().versions()).isEqualTo(Map.of("a", 2L));
  }
}
