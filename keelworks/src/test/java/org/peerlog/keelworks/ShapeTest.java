package org.peerlog.keelworks;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.Scale;
import org.peerlog.keelworks.graph.SupplyGraph;

/** The workload has the shape that the benchmark promises. */
class ShapeTest {
  private static final Keelworks WORLD = new Keelworks(1, new Scale(400, 20_000_000));

  @Tag("long")
  @ParameterizedTest
  @CsvSource({"1, 400, 20000000", "2, 400, 8000000000", "3, 1000, 100000000"})
  void answerSizesAndLoopsHoldAtEveryScale(long seed, int peers, long facts) {
    var world = new Keelworks(seed, new Scale(peers, facts));
    record Reach(int rows, boolean loop) {}
    List<Reach> reaches =
        audits(world, Audits.Subjects.ZIPF, 5000).parallelStream()
            .map(ask -> upstream(world, ask.subject()))
            .map(set -> new Reach(set.size(), set.longStream().anyMatch(SupplyGraph::onLoop)))
            .toList();
    int[] rows = reaches.stream().mapToInt(Reach::rows).sorted().toArray();
    assertThat(rows[2500]).isBetween(700, 1400);
    assertThat(rows[4950]).isBetween(35_000, 70_000);
    assertThat(reaches.stream().filter(Reach::loop).count()).isGreaterThan(5000 / 3);
  }

  @Test
  void theLargestAnswersHaveNearlyAMillionRows() {
    assertThat(upstream(WORLD, Guard.AUDIT.ask(WORLD, 12, 0).subject()).size())
        .isBetween(800_000, 1_000_000);
  }

  @Test
  void aHubFastenerHasTenThousandDirectUsers() {
    assertThat(WORLD.graph().users(WORLD.graph().hubFastener(0, 3)).size()).isEqualTo(10_000);
  }

  @Test
  void loopsRunThroughThirtyToSixtyPeers() {
    LongSet sources = upstream(WORLD, Guard.AUDIT.ask(WORLD, 9, 0).subject());
    long[] onLoops = sources.longStream().filter(SupplyGraph::onLoop).toArray();
    assertThat(onLoops).isNotEmpty();
    for (long part : onLoops) {
      LongSet loop = upstream(WORLD, part);
      assertThat(loop.contains(part)).isTrue();
      assertThat(loop.longStream().mapToInt(Parts::maker).distinct().count()).isBetween(30L, 60L);
    }
  }

  @Test
  void theVariantHasThousandsOfLoopsThatCarrySubAssembliesAndLeadIntoEachOther() {
    var world = new Keelworks(1, new Scale(400, 20_000_000, 0, /* manyLoops= */ true));
    var links = new LongArrayList();
    for (int peer = 0; peer < 400; peer++) {
      world.graph().parts(peer, 0, links::add);
    }
    links.removeIf((long part) -> !SupplyGraph.onLoop(part));
    assertThat(links.size()).isGreaterThan(2_000 * 60);
    int leadingOn = 0;
    for (long link : links.subList(0, 100).toLongArray()) {
      LongSet sources = upstream(world, link);
      long onLoops = sources.longStream().filter(SupplyGraph::onLoop).count();
      assertThat(sources.contains(link)).isTrue();
      assertThat(onLoops).isGreaterThanOrEqualTo(30).isLessThan(sources.size());
      leadingOn += onLoops > 60 ? 1 : 0;
    }
    assertThat(leadingOn).isBetween(35, 75);
  }

  @Test
  void theVariantsWritesBreakLoopsThatAuditsReach() {
    var world = new Keelworks(1, new Scale(400, 20_000_000, 0, /* manyLoops= */ true));
    var writes = new Writes(world);
    long meeting =
        audits(world, Audits.Subjects.ZIPF, 300).stream()
            .map(ask -> upstream(world, ask.subject()).longStream().filter(SupplyGraph::onLoop))
            .filter(links -> links.anyMatch(link -> writes.of(link) != null))
            .count();
    assertThat(meeting).isGreaterThan(300 / 4);
  }

  @Test
  void eachPartOfAGreatLoopHasAllTwentyThousandAsSources() {
    for (int number : new int[] {0, 399, 12_345}) {
      assertThat(upstream(WORLD, WORLD.graph().ringPart(number)).size()).isEqualTo(20_000);
      assertThat(upstream(WORLD, WORLD.graph().braidPart(number)).size()).isEqualTo(20_000);
    }
  }

  @Test
  void peersMakeHalfTheirComponentsAndBuyMostOthersFromTwentySuppliers() {
    int peer = 150;
    int[] edges = new int[400];
    var bill = new LongArrayList();
    WORLD
        .graph()
        .parts(
            peer,
            0,
            part -> {
              WORLD.graph().components(part, bill);
              bill.forEach(component -> edges[Parts.maker(component)]++);
            });
    int all = Arrays.stream(edges).sum();
    int inHouse = edges[peer];
    edges[peer] = 0;
    assertThat((double) inHouse / all).isBetween(0.42, 0.55);
    assertThat(Arrays.stream(edges).sorted().skip(380).sum() / (double) (all - inHouse))
        .isGreaterThan(0.8);
    var members = WORLD.graph().members();
    assertThat(members.made(0, 0) / (double) members.made(399, 0)).isBetween(9.5, 10.5);
  }

  @Test
  void theBusiestOriginTakesATenthAndSubjectsAreSkewedOverAllProgrammes() {
    var world = new Keelworks(5, new Scale(400, 8_000_000_000L));
    List<Ask> asks = audits(world, Audits.Subjects.ZIPF, 50_000);
    int[] byOrigin = new int[400];
    var bySubject = new HashMap<Long, Integer>();
    for (Ask ask : asks) {
      byOrigin[ask.origin()]++;
      bySubject.merge(ask.subject(), 1, Integer::sum);
    }
    assertThat(IntStream.of(byOrigin).max().orElseThrow()).isBetween(4_700, 5_300);
    assertThat(bySubject.values().stream().mapToInt(n -> n).max().orElseThrow()).isGreaterThan(400);
    assertThat(bySubject.keySet().stream().map(Parts::programme).distinct().count()).isEqualTo(400);
  }

  @Test
  void warmUpSubjectsAreNeverMeasuredAndFreshOnesNeverRepeat() {
    var warmUp = subjects(Audits.Subjects.WARM_UP);
    assertThat(subjects(Audits.Subjects.ZIPF)).doesNotContainAnyElementsOf(warmUp);
    assertThat(subjects(Audits.Subjects.FRESH))
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(warmUp);
  }

  @Test
  void everyLoopOfEveryProgrammeHasOneAuditToTeachIt() {
    var world = new Keelworks(3, new Scale(400, 40_000_000));
    List<Long> scrap = new ArrayList<>();
    for (int peer = 0; peer < 400; peer++) {
      for (int programme = 0; programme < 2; programme++) {
        world
            .graph()
            .parts(
                peer,
                programme,
                part -> {
                  if (SupplyGraph.onLoop(part) && SupplyGraph.isScrap(part)) {
                    scrap.add(part);
                  }
                });
      }
    }
    assertThat(
            IntStream.range(0, world.scale().programmes())
                .boxed()
                .flatMapToLong(world.graph()::loopStarts)
                .mapToObj(part -> Ask.audit(Parts.maker(part), part)))
        .map(Ask::subject)
        .hasSizeGreaterThan(400)
        .containsExactlyInAnyOrderElementsOf(scrap);
  }

  private static List<Long> subjects(Audits.Subjects kind) {
    return audits(WORLD, kind, 2_000).stream().map(Ask::subject).toList();
  }

  private static List<Ask> audits(Keelworks world, Audits.Subjects subjects, int count) {
    return Stream.generate(new Audits(world, subjects, 0)::next).limit(count).toList();
  }

  private static LongSet upstream(Keelworks world, long subject) {
    var seen = new LongOpenHashSet();
    var queue = LongArrayList.of(subject);
    var bill = new LongArrayList();
    for (int i = 0; i < queue.size(); i++) {
      int maker = Parts.maker(queue.getLong(i));
      world.graph().components(queue.getLong(i), bill);
      for (int j = 0; j < bill.size(); j++) {
        long component = bill.getLong(j);
        for (long source : new long[] {component, world.graph().substitute(maker, component)}) {
          if (source != Parts.NONE && seen.add(source)) {
            queue.add(source);
          }
        }
      }
    }
    return seen;
  }
}
