package org.peerlog.peer.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.release.VersionRange;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.mesh.TestMesh.Lost;
import org.peerlog.peer.mesh.TestMesh.Restored;
import org.peerlog.peer.mesh.TestMesh.Running;
import org.peerlog.peer.mesh.handshake.Hello;

class WireVersionsTest {
  private static final Release OLD = new Release("1.0.0", new VersionRange(20, 21));
  private static final Release NEXT = new Release("1.1.0", new VersionRange(21, 22));
  private static final Release NEWEST = new Release("1.2.0", new VersionRange(22, 23));

  @TempDir Path folder;
  private TestMesh cluster;

  @BeforeEach
  void found() {
    cluster = new TestMesh(folder, 2);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void bothEndsUseTheNewestVersionThatTheyShare(Lane lane) throws Exception {
    Running old = cluster.start(cluster.home(0), OLD);
    Running next = cluster.start(cluster.home(1), NEXT);
    old.mesh.links(lane).send(1, new byte[] {7});
    old.mesh.links(lane).flush();
    assertThat(next.nextFrame()).containsExactly(7);
    assertThat(old.mesh.links(lane).wireVersion(1)).isEqualTo(21);
    assertThat(next.mesh.links(lane).wireVersion(0)).isEqualTo(21);
    assertThat(old.links().releases().of(1)).isEqualTo(NEXT);
    assertThat(old.links().releases().whoMustUpgrade(old.folder.get(), 0, 1)).isEmpty();
  }

  @Test
  void aLinkFallsBackWhenTheOtherNodeIsTakenBack() throws Exception {
    Running staying = cluster.start(cluster.home(0), NEXT);
    assertThat(staying.links().wireVersion(1)).isEqualTo(21);
    Running upgraded = cluster.start(cluster.home(1), NEXT);
    upgraded.send(0, (byte) 1);
    assertThat(staying.nextFrame()).containsExactly(1);
    assertThat(staying.links().wireVersion(1)).isEqualTo(22);

    upgraded.mesh.close();
    assertThat(staying.next()).isEqualTo(new Lost(1));
    assertThat(staying.links().wireVersion(1)).isEqualTo(21);
    var _ = cluster.start(cluster.home(1), OLD);
    assertThat(staying.next()).isEqualTo(new Restored(1));
    assertThat(staying.links().wireVersion(1)).isEqualTo(21);
    assertThat(staying.links().releases().of(1)).isEqualTo(OLD);
  }

  @Test
  void nodesThatShareNoVersionBothKnowWhichMustUpgrade() throws Exception {
    Running old = cluster.start(cluster.home(0), OLD);
    Running newest = cluster.start(cluster.home(1), NEWEST);
    newest.send(0, (byte) 1);
    assertThat(newest.next()).isEqualTo(new Lost(0));
    TestMesh.await("the greeting", () -> old.links().releases().of(1) != null);
    for (Running node : new Running[] {old, newest}) {
      int self = node.folder.id();
      assertThat(node.links().releases().whoMustUpgrade(node.folder.get(), self, 1 - self))
          .hasValue(
              "node n0 must be upgraded: it runs Peerlog 1.0.0 (wire version 20 to 21), which"
                  + " cannot talk to Peerlog 1.2.0 (wire version 22 to 23) on node n1");
    }
    assertThat(old.events).isEmpty();
  }

  @Test
  void aHelloMayHaveFieldsThatThisReleaseDoesNotKnow() {
    var hello = new Hello(Lane.QUERY, 5, NEXT);
    byte[] payload = hello.frame().payload();
    assertThat(Hello.read(Arrays.copyOf(payload, payload.length + 9))).isEqualTo(hello);
  }

  @Test
  void aHelloWithNoRangeStandsForOneVersion() {
    byte[] payload = new ByteWriter(32).putVarint(15).putString("QUERY").putLong(5).toArray();
    assertThat(Hello.read(payload).release()).hasToString("a release with wire version 15");
  }

  @Test
  void aNameThatIsNoVersionNumberIsNotShown() {
    assertThat(new Release("1.0\nall is well", OLD.wire()).name()).isEqualTo(Release.UNNAMED);
  }
}
