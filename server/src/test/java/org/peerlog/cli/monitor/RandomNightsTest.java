package org.peerlog.cli.monitor;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.monitor.World.Use;
import org.peerlog.cli.monitor.World.Way;
import org.peerlog.client.InstallFlag;
import org.peerlog.client.StandardRules;

/** Holds what a reader of the digests believes against a {@link World} that changes each night. */
@SuppressWarnings("NullAway.Init") // Set before the tests.
@Tag("long")
class RandomNightsTest {
  private static final int NIGHTS = 20;
  private static final Path OLD_RULES =
      Path.of("../client/src/main/resources/org/peerlog/client/standard-0.3.0.dl");
  private static final Map<String, String> INSTALLED = new HashMap<>();

  private static InProcessCluster cluster;

  @TempDir Path folder;

  /** By defect and ore, the products that the digests have named. */
  private final Map<List<String>, Set<String>> believed = new HashMap<>();

  /** The ways that a run could see of a use that is told, and that have been so ever since. */
  private final Set<Way> witnessed = new HashSet<>();

  private final List<String> history = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path nodes) throws Exception {
    cluster = new InProcessCluster(nodes, World.MEMBERS);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** -Dseed and -Dseeds choose others. */
  static LongStream seeds() {
    long first = Long.getLong("seed", 1);
    return LongStream.range(first, first + Long.getLong("seeds", 6));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void nothingIsResolvedThatIsOnlyOutOfSightAndAllElseIsTold(long seed) throws IOException {
    var world = new World(seed);
    var random = new SplittableRandom(~seed);
    for (int night = 1; night <= NIGHTS; night++) {
      for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
        history.add(night + ": " + world.change());
        witnessed.retainAll(world.trueWays());
      }
      if (night == NIGHTS) {
        world.showAll();
      }
      history.add(night + ": down " + world.drawOutage(night < NIGHTS));
      JsonNode digest = run(world, night);
      history.add(digest.path("text").asText());
      follow(digest);
      check(world, digest);
    }
  }

  private JsonNode run(World world, int night) throws IOException {
    for (String member : World.MEMBERS) {
      String rules =
          world.isOnOldRules(member) ? Files.readString(OLD_RULES) : StandardRules.text();
      String program = world.isDown(member) ? "" : rules + world.factsOf(member);
      if (!program.equals(INSTALLED.put(member, program))) {
        cluster.owner(member).installRules(program, InstallFlag.values());
      }
    }
    InProcessCluster.Result run = cluster.run("acme", "monitor", "--state", folder);
    assertThat(run.code()).as("%s", run).isIn(0, 3);
    return MonitorJson.MAPPER.readTree(
        folder.resolve("digests/%05d.json".formatted(night)).toFile());
  }

  private void follow(JsonNode digest) {
    for (JsonNode change : digest.path("changes")) {
      if (isDefect(change)) {
        String kind = change.path("kind").asText();
        assertThat(believed.containsKey(keyOf(change))).as(story()).isEqualTo(!kind.equals("new"));
        if (kind.equals("resolved")) {
          believed.remove(keyOf(change));
        } else {
          believed.put(
              keyOf(change),
              change
                  .path("products")
                  .valueStream()
                  .map(each -> World.productIn(each.asText()))
                  .collect(toSet()));
        }
      }
    }
  }

  private void check(World world, JsonNode digest) {
    Set<Use> uses = new HashSet<>();
    believed.forEach(
        (key, products) ->
            products.forEach(each -> uses.add(new Use(key.getFirst(), key.getLast(), each))));
    boolean isComplete = digest.path("status").asText().equals("complete");
    world.visibleWays().stream()
        .filter(way -> isComplete || uses.contains(way.use()))
        .forEach(witnessed::add);
    assertThat(uses).as(story()).containsAll(usesOf(witnessed));
    if (isComplete) {
      Set<List<String>> unseen = new HashSet<>(believed.keySet());
      usesOf(world.visibleWays()).forEach(use -> unseen.remove(List.of(use.defect(), use.ore())));
      Set<List<String>> listed = new HashSet<>();
      digest.path("out_of_sight").forEach(each -> listed.add(isDefect(each) ? keyOf(each) : null));
      listed.remove(null);
      assertThat(listed).as(story()).isEqualTo(unseen);
      if (world.hidesNothing()) {
        assertThat(uses).as(story()).isEqualTo(usesOf(world.trueWays()));
      }
    }
  }

  private static Set<Use> usesOf(Set<Way> ways) {
    return ways.stream().map(Way::use).collect(toSet());
  }

  private static boolean isDefect(JsonNode finding) {
    return finding.path("maker").asText().equals("mill")
        && !finding.path("status").asText().equals("unknown");
  }

  private static List<String> keyOf(JsonNode finding) {
    String reason = finding.path("reasons").path(0).asText();
    return List.of(reason.equals("expired") ? "audit" : reason, finding.path("part").asText());
  }

  private String story() {
    return String.join("\n", history).replace("%", "%%");
  }
}
