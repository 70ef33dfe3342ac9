package org.peerlog.peer.mesh.handshake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.membership.AuthorityFolder;
import org.peerlog.peer.mesh.TestMesh;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.trust.Keys;

/** False directories, which come faster than they are checked. */
class GossipTest {
  private static final byte[] FALSE_TEXT = new byte[Frame.MAX_DIRECTORY_BYTES];

  private final List<Runnable> unchecked = new ArrayList<>();
  private final NodeFolder folder;
  private final Gossip gossip;
  private final String newer;

  GossipTest(@TempDir Path root) {
    try (var cluster = new TestMesh(root, 4)) {
      folder = NodeFolder.open(cluster.home(0));
      var admin = AuthorityFolder.open(cluster.authority());
      admin.removePeer("p1");
      newer = admin.directory().text();
    }
    gossip = new Gossip(folder, unchecked::add);
  }

  @Test
  void oneKeyHasOnlyAFewWaitingAndLeavesRoomForTheTrueOne() {
    var key = Keys.generate().getPublic();
    for (int connection = 0; connection < 100; connection++) {
      offerFalse(gossip.shareOf(key));
    }
    assertThat(unchecked).hasSizeBetween(1, 4);

    var honest = gossip.shareOf(Keys.generate().getPublic());
    var adoption = gossip.adopt(newer.getBytes(UTF_8), 2, honest);
    unchecked.forEach(Runnable::run);
    assertThat(adoption).isCompleted();
    assertThat(folder.get().serial()).isEqualTo(2);

    unchecked.clear();
    offerFalse(gossip.shareOf(key));
    assertThat(unchecked).as("its share is free again").hasSize(1);
  }

  @Test
  void allKeysTogetherHaveOnlyAFewWaiting() {
    for (int key = 0; key < 100; key++) {
      offerFalse(gossip.shareOf(Keys.generate().getPublic()));
    }
    assertThat(unchecked).hasSizeBetween(1, 8);
  }

  @Test
  void noCertificateThatTheAuthorityHasNotVouchedForIsParsedBeforeTheSignatureIsChecked() {
    assertThatThrownBy(() -> folder.offer("authority AAAA x\n" + newer))
        .hasMessageContaining("changed after signing");
  }

  private void offerFalse(FrameQuota.Share sender) {
    try {
      var _ = gossip.adopt(FALSE_TEXT, 1000, sender);
    } catch (MalformedException _) {
      // Its connection ends.
    }
  }
}
