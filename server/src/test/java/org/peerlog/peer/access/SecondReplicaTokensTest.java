package org.peerlog.peer.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.access.TwoCopies.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.directory.Peer;

/** The primary is on node 0, and the replicas are on nodes 1 and 2. */
class SecondReplicaTokensTest {
  private static final Peer ACME = new Peer(TwoCopies.ACME.id(), TwoCopies.ACME.name(), 0, 1, 2);

  private final Token.Minted dana = Token.mint("dana", Role.AUDITOR, null);
  private TwoCopies copies;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    copies = new TwoCopies(folder);
    var _ = copies.keysOf(2);
    copies.list(ACME, TwoCopies.SMELT);
    copies.restart(2, "data");
    eventually(() -> copies.at(2).isCurrent(ACME) && copies.at(0).isComplete(ACME));
  }

  @AfterEach
  void stop() {
    copies.close();
  }

  @Test
  void aPrimaryThatBeginsWithoutAReplicaSeesItsListBeforeReplacingIt() throws IOException {
    copies.stop(1);
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copies.stop(2);
    copies.absentReplica = 2;
    copies.restart(0, "empty");
    copies.restart(1, "data");
    eventually(() -> copies.at(0).isCurrent(ACME));

    copies.restart(2, "data");

    eventually(() -> List.of(0, 1, 2).stream().allMatch(this::knowsDana));
  }

  @Test
  void aReplicaIsRefreshedOnlyOnceItHasThePrimarysNewToken() {
    copies.cut(true);
    var _ = copies.at(0).add(ACME, dana.token());
    assertThat(copies.at(2).refresh(ACME).join()).isFalse();

    copies.cut(false);

    eventually(() -> copies.at(2).refresh(ACME).join());
    assertThat(knowsDana(2)).isTrue();
  }

  private boolean knowsDana(int node) {
    return requireNonNull(copies.at(node).of(ACME)).knows(dana.secret());
  }
}
