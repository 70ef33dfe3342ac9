package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyOriginTest {
  private static final int REPLICA = 1;

  @Test
  void theReplicasHostHasNoPartInAnAuditThatIsAskedAtTheBusyPrimary() {
    var peers = new Peers(".export n. n(1). n(X) :- n@b(X).", ".export n. n(2).");
    peers.setBusy(0, 100);
    peers.hold((_, to) -> to == REPLICA);

    Peers.Answer answer = peers.asAuditor("?- n(X).");

    assertThat(answer.rows()).containsExactlyInAnyOrder("1", "2");
    assertThat(answer.verdict().isComplete()).isTrue();
    assertThat(peers.heldFor(REPLICA)).as("frames for the replica").isZero();
  }
}
