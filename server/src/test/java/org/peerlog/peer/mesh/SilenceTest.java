package org.peerlog.peer.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.peer.mesh.TestMesh.Lost;
import org.peerlog.peer.mesh.TestMesh.Restored;
import org.peerlog.peer.mesh.TestMesh.Running;

/** A node that falls silent is lost, and one that is merely slow is not. */
@SuppressWarnings("NullAway.Init") // Each test begins with connect or prepare.
class SilenceTest {
  @TempDir Path folder;
  private TestMesh cluster;
  private Running near;
  private Running far;
  private Relay relay;

  /** Leaves one link up, through the relay. */
  private void connect(int nearNode, String... settings) throws Exception {
    prepare(nearNode, settings);
    near.send(1 - nearNode, (byte) 1);
    assertThat(far.nextFrame()).containsExactly(1);
  }

  private void prepare(int nearNode, String... settings) throws IOException {
    int farNode = 1 - nearNode;
    int hidden = TestMesh.freePorts(1);
    cluster = new TestMesh(folder, 2);
    far = cluster.start(farNode, "links.port = " + hidden, "links.patience = 1s");
    relay = new Relay(far.folder.address().linkPort(), hidden);
    near = cluster.start(nearNode, settings);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
    relay.close();
  }

  @ParameterizedTest(name = "node {0} is cut off: towards {1}, back {2}")
  @CsvSource({"0, true, false", "1, false, true"})
  void aSilentCutIsLostAfterOneProbeAndRestoredWhenItHeals(
      int nearNode, boolean towards, boolean back) throws Exception {
    int farNode = 1 - nearNode;
    connect(nearNode, "links.patience = 1s");
    relay.holdsInbound = towards;
    relay.holdsOutbound = back;
    near.links().probe(farNode);
    assertThat(near.next()).isEqualTo(new Lost(farNode));

    relay.holdsInbound = false;
    relay.holdsOutbound = false;
    assertThat(near.next()).isEqualTo(new Restored(farNode));
    near.send(farNode, (byte) 2);
    assertThat(far.next()).as("the old connection's end").isEqualTo(new Lost(nearNode));
    assertThat(far.next()).isEqualTo(new Restored(nearNode));
    assertThat(far.nextFrame()).containsExactly(2);
  }

  @Test
  void aPathThatStallsIsSuspectedButLosesNothing() throws Exception {
    connect(0);
    relay.holdsInbound = true;
    near.send(1, (byte) 2);
    near.links().probe(1);
    TestMesh.await("suspicion", () -> near.suspects.contains(1));

    relay.holdsInbound = false;
    assertThat(far.nextFrame()).containsExactly(2);
    TestMesh.await("its end", near.suspects::isEmpty);
    assertThat(near.events).isEmpty();
  }

  @Test
  void aOneWayCutIsSuspectedAlsoByTheEndThatStillHears() throws Exception {
    connect(0);
    relay.holdsOutbound = true;
    near.links().probe(1);
    TestMesh.await(
        "suspicion at the far end",
        () -> {
          near.send(1, (byte) 2);
          return far.suspects.contains(0);
        });
  }

  @Test
  void aDialThatHangsIsSuspectedButLosesNothing() throws Exception {
    prepare(0);
    relay.holdsInbound = true;
    near.send(1, (byte) 2);
    TestMesh.await("suspicion", () -> near.suspects.contains(1));

    relay.holdsInbound = false;
    assertThat(far.nextFrame()).containsExactly(2);
    TestMesh.await("its end", near.suspects::isEmpty);
    assertThat(near.events).isEmpty();
  }

  @Test
  void aPingBehindABacklogThatDrainsIsWaitedFor() throws Exception {
    connect(0, "links.patience = 1s");
    relay.millisForEachPiece = 20; // So the frame takes 2.5 s or more, all of it in kernel buffers.
    near.send(1, new byte[512 << 10]);
    near.links().probe(1);
    assertThat(far.nextFrame()).hasSize(512 << 10);
    assertThat(near.count("pings")).isOne();
    assertThat(near.events).isEmpty();
  }

  @Test
  void aLinkThatDoesNotDrainIsCongestedAndThenGivenUp() throws Exception {
    connect(0, "links.backlog = 4MiB", "links.patience = 1h");
    relay.holdsInbound = true;
    boolean warned = false;
    for (int i = 0; i < 4000 && near.events.isEmpty(); i++) {
      near.send(1, new byte[64 << 10]);
      warned |= near.links().isCongested(1);
      assertThat(near.count("backlog.bytes")).isLessThanOrEqualTo(4 << 20);
    }
    assertThat(near.next()).isEqualTo(new Lost(1));
    assertThat(warned).isTrue();
  }
}
