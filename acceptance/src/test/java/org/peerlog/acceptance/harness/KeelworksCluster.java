package org.peerlog.acceptance.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.peerlog.bench.drive.Driver;
import org.peerlog.bench.drive.Parallel;
import org.peerlog.bench.drive.Schedule;
import org.peerlog.bench.drive.Target;
import org.peerlog.bench.peerlog.Loader;
import org.peerlog.bench.peerlog.PeerlogTarget;
import org.peerlog.bench.report.Sample;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Keelworks;

/** Real nodes loaded with a Keelworks consortium, and a driver that checks every answer. */
public record KeelworksCluster(LocalCluster nodes, Target target, Driver driver)
    implements AutoCloseable {
  /** Generous, since no test that uses this is about speed. */
  public static final Duration DEADLINE = Duration.ofMinutes(2);

  public static KeelworksCluster start(Path scratch, Keelworks world, int nodeCount)
      throws IOException, InterruptedException {
    LocalCluster nodes = LocalCluster.start(scratch, world.peers(), nodeCount);
    try {
      Parallel.sum(
          IntStream.range(0, world.scale().peers()).boxed().toList(),
          16,
          peer -> Loader.load(world, peer, nodes.owner(world.peers().get(peer))));
      var target = new PeerlogTarget(world, nodes.folder());
      return new KeelworksCluster(nodes, target, new Driver(world, target, Map::of));
    } catch (Throwable e) {
      nodes.close();
      throw e;
    }
  }

  /** Asks one question with no writes running, and requires the complete and right answer. */
  public Sample ask(Ask ask) throws IOException, InterruptedException {
    var quiet = new Driver.Conditions(0, DEADLINE);
    Sample sample = driver.run(Schedule.atOnce(List.of(ask)), quiet).samples().getFirst();
    assertThat(sample.hit()).as("%s gave %s", ask, sample).isTrue();
    return sample;
  }

  @Override
  public void close() {
    target.close();
    nodes.close();
  }
}
