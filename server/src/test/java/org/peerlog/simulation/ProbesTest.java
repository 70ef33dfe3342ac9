package org.peerlog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.simulation.Scheduler.MICROSECOND;
import static org.peerlog.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.path.Link;
import org.peerlog.datalog.engine.path.MappingForgeries;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.workload.BillsWithLoops;
import org.peerlog.simulation.workload.BillsWithLoops.Part;
import org.peerlog.simulation.workload.Dice;
import org.peerlog.supply.rules.SupplyLoops;

/**
 * No query is ever asked here. What the nodes know is compared with a plain search of the bills.
 */
class ProbesTest {
  private static final long MINUTE = 60 * SECOND;
  private static final long HOUR = 60 * MINUTE;

  private final Scheduler scheduler = new Scheduler(false);
  private BillsWithLoops bills = new BillsWithLoops(new Dice(0));
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private Consortium consortium = new Consortium(new Dice(0), bills, scheduler);

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0.25", "4, 0.25", "5, 0.5", "6, 1"})
  void everyLoopIsKnownWithinFiveMinutes(long seed, double shareOfPartsThatFork) {
    start(seed, 2000, _ -> true);
    for (int loop = 0; loop < 5; loop++) {
      var _ = bills.addLoop(shareOfPartsThatFork);
    }
    load(_ -> true);
    pass(5 * MINUTE);

    assertThat(bills.partsOnLoops()).hasSizeGreaterThanOrEqualTo(5 * 20);
    assertThat(unknown()).isEmpty();
  }

  @Test
  void probesGiveWayToANightAndThenFindEveryLoop() {
    start(12, 30_000, _ -> true);
    var _ = bills.addLoop(0);
    load(_ -> true);
    for (int tick = 0; tick < 600; tick++) {
      nodes.forEach(node -> node.hints().noteLongVisit());
      pass(SECOND / 10);
    }
    assertThat(count(Hints.Event.FRAMES)).isBetween(1L, nodes.size() * 2L * 65);

    pass(5 * MINUTE);
    assertThat(unknown()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void besideQueriesLearningTakesATenthOfEachNodeAndStillFindsEveryLoop(long seed) {
    start(seed, 10_000, _ -> true);
    for (int loop = 0; loop < 5; loop++) {
      var _ = bills.addLoop(0.25);
    }
    load(_ -> true);
    nodes.forEach(node -> node.learningMillis = 20);
    for (int window = 0; window < 150; window++) {
      List<Long> before = nodes.stream().map(SimulatedNode::learningSteps).toList();
      serve(4 * SECOND);
      for (SimulatedNode node : nodes) {
        // A tenth of 4 s is 20 steps, and the mapper and the prober may each be a slice ahead.
        assertThat(node.learningSteps() - before.get(node.id)).isLessThanOrEqualTo(22);
      }
    }

    assertThat(unknown()).isEmpty();
  }

  @Test
  void besideQueriesTheProbesOfWritesGoTogether() {
    start(13, 0, _ -> true);
    load(_ -> true);
    pass(HOUR);
    int supplier = supplierOnAnotherNode();
    for (int write = 0; write < 40; write++) {
      bills.addLine(bills.newPart(0), bills.newPart(supplier));
      load(peer -> peer == 0);
      serve(SECOND);
    }
    serve(10 * SECOND);

    assertThat(nodes.get(peer(supplier).primary()).hints().count(Hints.Event.PROBES))
        .isGreaterThanOrEqualTo(40);
    assertThat(count(Hints.Event.FRAMES)).isBetween(4L, 6L);
  }

  @Test
  void aReroutedLoopIsKnownInSecondsBesideQueriesToo() {
    start(14, 1000, _ -> true);
    List<Part> loop = bills.addLoop(0.25);
    load(_ -> true);
    pass(HOUR);
    Part detour = bills.newPart(loop.get(4).maker());
    bills.removeLine(loop.get(3), loop.get(4));
    bills.addLine(loop.get(3), detour);
    bills.addLine(detour, loop.get(5));
    load(_ -> true);
    serve(15 * SECOND);

    assertThat(bills.partsOnLoops()).contains(detour);
    assertThat(unknown()).isEmpty();
  }

  @Test
  void aDenseGraphKeepsFewPaths() {
    start(15, 0, _ -> true);
    int width = 32;
    List<Part> parts =
        IntStream.range(0, 20 * width).mapToObj(i -> bills.newPart(i / width)).toList();
    for (int i = 0; i < parts.size(); i++) {
      int next = (i / width + 1) % 20 * width;
      bills.addLine(parts.get(i), parts.get(next + 2 * i % width));
      bills.addLine(parts.get(i), parts.get(next + (2 * i + 1) % width));
    }
    load(_ -> true);
    pass(HOUR);
    List<Link> links = nodes.stream().flatMap(node -> node.hints().links().stream()).toList();
    assertThat(links).hasSize(2 * parts.size()).allMatch(Link::isWhole);
    assertThat(links.stream().filter(Link::hasPath).count()).isBetween(1L, links.size() / 8L);
  }

  /** Only member 0 starts probes, so a supplier that reads anything has been sent a number. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDesignThatIsInNoProductIsShownToNoSupplierUntilItIsListed(boolean isWrittenLater) {
    start(16, 0, node -> node == peer(0).primary());
    int supplier = supplierOnAnotherNode();
    Hints suppliers = nodes.get(peer(supplier).primary()).hints();
    bills.addProduct(bills.newPart(0));
    if (isWrittenLater) {
      load(_ -> true);
      pass(HOUR);
    }
    Part design = bills.newPart(0);
    Part inside = bills.newPart(0);
    bills.addLine(design, inside);
    bills.addLine(inside, bills.newPart(supplier));
    load(_ -> true);
    pass(HOUR);
    assertThat(suppliers.count(Hints.Event.PROBES)).isZero();

    bills.addProduct(design);
    load(_ -> true);
    pass(15 * SECOND);
    assertThat(suppliers.count(Hints.Event.PROBES)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void loopsThroughProductsAreFoundAlsoWhenAWriteInsideOneClosesThem(long seed) {
    start(seed, 1000, _ -> true);
    List<Part> first = bills.addLoop(0.25);
    List<Part> second = bills.addLoop(0.25);
    first.forEach(bills::addProduct);
    second.forEach(bills::addProduct);
    bills.removeLine(second.get(0), second.get(1));
    Part inside = bills.newPart(0);
    bills.addLine(second.get(0), inside);
    load(_ -> true);
    pass(5 * MINUTE);
    assertThat(bills.partsOnLoops()).containsAll(first);
    assertThat(unknown()).isEmpty();

    pass(HOUR);
    bills.addLine(inside, second.get(1));
    load(_ -> true);
    pass(15 * SECOND);
    assertThat(second).allMatch(part -> linksOf(peer(part).primary(), part).getFirst().isWhole());
  }

  @Test
  void billsWithoutLoopsLeaveNoLinks() {
    start(7, 4000, _ -> true);
    load(_ -> true);
    pass(5 * MINUTE);

    assertThat(count(Hints.Event.PROBES)).isGreaterThan(2000);
    assertThat(count(Hints.Event.MAPPINGS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneWillingMemberIsEnough(long seed) {
    start(seed, 30_000, node -> node == 0);
    for (int loop = 0; loop < 5; loop++) {
      var _ = bills.addLoop(0);
    }
    load(_ -> true);
    pass(HOUR);

    assertThat(unknown()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void loopsAreFoundAlthoughSomeMembersLoadLate(long seed) {
    start(seed, 10_000, _ -> true);
    for (int loop = 0; loop < 5; loop++) {
      var _ = bills.addLoop(0);
    }
    load(peer -> peer % 10 != 0);
    pass(6 * MINUTE);
    assertThat(unknown()).isNotEmpty();
    load(_ -> true);
    pass(5 * MINUTE);

    assertThat(unknown()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void loopsThatWritesCloseOrRerouteAreKnownInSeconds(long seed) {
    start(seed, 1000, _ -> true);
    List<Part> loop = bills.addLoop(0.25);
    bills.removeLine(loop.getLast(), loop.getFirst());
    load(_ -> true);
    pass(HOUR);
    bills.addLine(loop.getLast(), loop.getFirst());
    load(_ -> true);
    pass(15 * SECOND);
    assertThat(bills.partsOnLoops()).containsAll(loop);
    assertThat(unknown()).isEmpty();

    pass(MINUTE);
    Part detour = bills.newPart(loop.get(4).maker());
    bills.removeLine(loop.get(3), loop.get(4));
    bills.addLine(loop.get(3), detour);
    bills.addLine(detour, loop.get(5));
    load(_ -> true);
    pass(15 * SECOND);
    assertThat(bills.partsOnLoops()).contains(detour);
    assertThat(unknown()).isEmpty();
  }

  @Test
  @Tag("long")
  void onceAllIsKnownNothingIsSentUntilThePathsAreRenewed() {
    start(8, 1000, _ -> true);
    var _ = bills.addLoop(0.25);
    load(_ -> true);
    pass(HOUR);
    long frames = count(Hints.Event.FRAMES);
    pass(10 * HOUR);
    assertThat(count(Hints.Event.FRAMES)).isEqualTo(frames);

    pass(15 * HOUR);
    assertThat(unknown()).isEmpty();
    long halfADayAgo = (scheduler.now() - 12 * HOUR) / (5 * MINUTE) - 2;
    assertThat(nodes.stream().flatMap(node -> node.hints().links().stream()).filter(Link::hasPath))
        .allMatch(link -> link.mappedIn() >= halfADayAgo);
  }

  /** A third of the nodes lose their files of paths in that crash. */
  @Test
  void afterARestartOnlyTheNodesThatLostTheirFilesProbeAgain() {
    start(11, 2000, _ -> true);
    load(_ -> true);
    pass(HOUR);
    nodes.forEach(node -> node.crash(/* silently= */ false));
    List<SimulatedNode> lost = nodes.stream().filter(node -> node.hints().changes() == 0).toList();
    List<SimulatedNode> kept = nodes.stream().filter(node -> !lost.contains(node)).toList();
    kept.forEach(SimulatedNode::restart);
    pass(HOUR);
    assertThat(kept).isNotEmpty();
    assertThat(count(Hints.Event.PROBES)).isZero();

    lost.forEach(SimulatedNode::restart);
    pass(MINUTE);
    assertThat(count(Hints.Event.PROBES)).isPositive();
  }

  @Test
  void withTheSettingOffAFrameSendsOutOnlyWhatItsOwnPartLeadsTo() {
    start(9, 2000, _ -> false);
    List<Part> loop = bills.addLoop(0);
    List<Part> other = bills.addLoop(0);
    load(_ -> true);
    pass(HOUR);
    assertThat(count(Hints.Event.FRAMES)).isZero();

    Part first = loop.getFirst();
    var probe = MappingForgeries.probe(0, first.maker(), Row.of(Value.of(first.name())));
    nodes.get(peer(first).primary()).receiveLie(peer(0).primary(), new Codec().encode(probe));
    pass(HOUR);

    assertThat(unknown()).containsExactlyInAnyOrderElementsOf(other);
    assertThat(count(Hints.Event.PROBES)).isEqualTo(PathSettings.USUAL_DEEP);
  }

  @Test
  void aMemberThatKeepsItsSourcesToItselfSendsNothingAndPassesNothingOn() {
    start(10, 0, _ -> true);
    List<Part> loop = bills.addLoop(0);
    for (Peer peer : consortium.directory.peers()) {
      String name = Consortium.name(peer);
      Program closed = Program.parse(bills.rules(name) + ".export source to m0.");
      consortium.history(peer).write(closed, bills.facts(name));
    }
    Part first = loop.getFirst();
    var probe = MappingForgeries.probe(0, first.maker(), Row.of(Value.of(first.name())));
    nodes.get(peer(first).primary()).receiveLie(peer(0).primary(), new Codec().encode(probe));
    pass(HOUR);

    assertThat(count(Hints.Event.FRAMES)).isZero();
  }

  private void start(long seed, int ordinaryParts, IntPredicate startsProbes) {
    var dice = new Dice(seed);
    bills = new BillsWithLoops(dice.split());
    consortium = new Consortium(dice.split(), bills, scheduler);
    bills.addOrdinaryParts(ordinaryParts);
    var network = new Network(scheduler, new Wiretap(scheduler), dice.split(), dice.split());
    for (int id = 0; id < consortium.directory.nodes().size(); id++) {
      var paths =
          PathSettings.of(16 << 20, PathSettings.USUAL_DEEP)
              .withProbes(SupplyLoops.PROBE_STARTS, startsProbes.test(id));
      var tuning = new Tuning(EngineLimits.usual(0), 16 << 20, 64, 10 * MICROSECOND, paths);
      nodes.add(new SimulatedNode(id, scheduler, network, consortium, tuning, dice.split()));
    }
    network.nodes.addAll(nodes);
    nodes.forEach(SimulatedNode::ring);
  }

  /** Those peers write whatever their bills have gained or lost. */
  private void load(IntPredicate peers) {
    for (Peer peer : consortium.directory.peers()) {
      String name = Consortium.name(peer);
      History history = consortium.history(peer);
      String rules = bills.rules(name) + ".export source.";
      boolean isInstalled = history.program().source().equals(rules);
      if (peers.test(peer.id())) {
        history.write(isInstalled ? history.program() : Program.parse(rules), bills.facts(name));
      }
    }
  }

  /** Meanwhile every node takes itself to be answering queries. */
  private void serve(long time) {
    for (long left = time; left > 0; left -= SECOND / 2) {
      nodes.forEach(node -> node.hints().noteQuery());
      pass(SECOND / 2);
    }
  }

  private int supplierOnAnotherNode() {
    return IntStream.range(1, 40)
        .filter(id -> peer(id).primary() != peer(0).primary())
        .min()
        .orElseThrow();
  }

  private void pass(long time) {
    scheduler.runUntil(scheduler.now() + time, () -> false);
  }

  /** The parts on loops that some copy lacks, or whose path lacks some part of their loop. */
  private List<Part> unknown() {
    return bills.partsOnLoops().stream()
        .filter(part -> !peer(part).nodes().stream().allMatch(node -> isKnownAt(node, part)))
        .toList();
  }

  private boolean isKnownAt(int node, Part part) {
    List<Link> own = linksOf(node, part);
    if (own.isEmpty() || !own.getFirst().hasPath()) {
      return false;
    }
    Set<Long> path =
        SubgoalId.readAll(own.getFirst().path().reader()).stream()
            .map(SubgoalId::id)
            .collect(Collectors.toSet());
    return bills.loopOf(part).stream()
        .map(each -> linksOf(peer(each).primary(), each))
        .allMatch(links -> !links.isEmpty() && path.contains(links.getFirst().key().id()));
  }

  private List<Link> linksOf(int node, Part part) {
    Row binding = Row.of(Value.of(part.name()));
    return nodes.get(node).hints().links().stream()
        .filter(link -> link.subgoal().binding().equals(binding))
        .toList();
  }

  private long count(Hints.Event event) {
    return nodes.stream().mapToLong(node -> node.hints().count(event)).sum();
  }

  private Peer peer(Part part) {
    return peer(part.maker());
  }

  private Peer peer(int id) {
    return requireNonNull(consortium.directory.peer(id));
  }
}
