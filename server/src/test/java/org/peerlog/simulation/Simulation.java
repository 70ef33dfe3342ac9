package org.peerlog.simulation;

import static java.util.Objects.requireNonNull;
import static org.peerlog.simulation.Scheduler.MILLISECOND;
import static org.peerlog.simulation.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.Consortium.Placement;
import org.peerlog.simulation.ThreeCopies.LostDisks;
import org.peerlog.simulation.workload.Dice;
import org.peerlog.simulation.workload.LongChains;
import org.peerlog.simulation.workload.OwnRules;
import org.peerlog.simulation.workload.WithModes;
import org.peerlog.simulation.workload.Workload;

/**
 * One seed's run: a consortium is drawn, several queries are asked amid writes and faults, each
 * verdict is judged, and in the end no node may hold anything. Then some of the queries are asked
 * again between small writes, which tests what the nodes remember from one query to the next.
 */
final class Simulation {
  private static final int QUERIES_REPEATED = 2;
  private static final int REPETITIONS = 3;
  private static final int QUERIES_TO_LEARN_FROM = 6;
  private static final int NIGHTS = 4;
  private static final long TIME_TO_LEARN = 5 * SECOND;
  private static final long TIME_TO_MAP_AGAIN = 30 * SECOND;
  private static final long TIME_FOR_WALKS_TO_END = 120 * SECOND;

  /** For so long, the word that a walk is over waits for the next visit to a node. */
  private static final long TIME_FOR_ENDS_TO_LEAVE = 10 * SECOND;

  private static final long TIME_FOR_TURNS = 10 * MILLISECOND;

  private final Dice dice;
  private final Scheduler scheduler;
  private final Consortium consortium;
  private final Wiretap wiretap;
  private final Network network;
  private final Nemesis nemesis;
  private final PathFaults pathFaults;
  private final Judge judge;
  private final boolean proving;
  private final List<Audit> audits = new ArrayList<>();

  /** Those that the nodes have learned paths from, which are asked again more often than not. */
  private final List<String> familiarQueries = new ArrayList<>();

  /** Those whose records their origins have kept, which are asked again from there. */
  private final List<Audit> regulars = new ArrayList<>();

  private int proofsToAsk;
  private boolean hasOutages;
  private boolean hasUsualDeadlines;
  private boolean isHealed;
  private Coverage met = Coverage.NONE;
  private long linksFromProbes;

  private enum Learning {
    NONE,
    BY_QUERIES,
    BY_PROBES
  }

  private Simulation(
      long seed, Function<Dice, Workload> workloads, boolean proving, boolean tracing) {
    this(seed, workloads, proving, Learning.NONE, Placement.TWO_COPIES, tracing);
  }

  private Simulation(
      long seed,
      Function<Dice, Workload> workloads,
      boolean proving,
      Learning learning,
      Placement placement,
      boolean tracing) {
    this.proving = proving;
    boolean learnsPaths = learning != Learning.NONE;
    dice = new Dice(seed);
    scheduler = new Scheduler(tracing);
    consortium = new Consortium(dice.split(), workloads.apply(dice.split()), scheduler, placement);
    wiretap = new Wiretap(scheduler);
    var extras = new Dice(~seed);
    network = new Network(scheduler, wiretap, dice.split(), extras);
    Tuning drawn = Tuning.draw(dice.split(), extras.split());
    Tuning tuning =
        learnsPaths ? drawn.withPaths(extras.split(), consortium.workload.peers()) : drawn;
    if (learning == Learning.BY_PROBES && consortium.workload instanceof LongChains chains) {
      tuning = tuning.withProbes(chains.probeStarts());
    }
    if (learning == Learning.BY_PROBES && consortium.workload instanceof OwnRules rules) {
      tuning = tuning.withProbes(rules.probeStarts());
    }
    for (int id = 0; id < consortium.directory.nodes().size(); id++) {
      network.nodes.add(
          new SimulatedNode(id, scheduler, network, consortium, tuning, dice.split()));
    }
    mixReleases(new Dice(seed + (1L << 43)));
    nemesis = new Nemesis(scheduler, network, consortium.directory, learnsPaths, dice.split());
    pathFaults = new PathFaults(scheduler, network, consortium, nemesis, extras.split());
    wiretap.pathListener = pathFaults;
    judge = new Judge(scheduler, consortium, network, wiretap, nemesis, tuning);
    Tuning chosen = tuning;
    scheduler.trace(
        () ->
            "%s on %d nodes, %s, %s"
                .formatted(
                    consortium.directory.peers(), network.nodes.size(), nemesis.weather, chosen));
  }

  /**
   * @throws AssertionError if a promise is broken
   */
  static Coverage run(long seed, boolean tracing) {
    return new Simulation(seed, Workload::draw, /* proving= */ false, tracing).run();
  }

  /** Also asks for the proof of one row of each complete answer, and of one that it may lack. */
  static Coverage runWithProofs(long seed, boolean tracing) {
    return new Simulation(seed, Workload::draw, /* proving= */ true, tracing).run();
  }

  /** The same workloads, with modes added. */
  static Coverage runWithModes(long seed, boolean proving, boolean tracing) {
    return new Simulation(
            seed, dice -> new WithModes(dice.split(), Workload.draw(dice)), proving, tracing)
        .run();
  }

  /** Nodes are busy at random, so that origins hold their bundles back. */
  static Coverage runWithBusyNodes(long seed, boolean hasPaths, boolean tracing) {
    Simulation run =
        hasPaths
            ? toLearnPaths(seed, Workload::drawForPaths, tracing)
            : new Simulation(seed, Workload::draw, /* proving= */ false, tracing);
    if (hasPaths) {
      run.learnAndSpoilPaths(seed);
    }
    var loads = new Dice(seed + (1L << 41));
    for (SimulatedNode node : run.network.nodes) {
      // A node looks busy as it is asked, and mostly idle at other times.
      node.busyPercent = () -> node.isBeingAsked || loads.chance(0.1) ? loads.between(40, 100) : 0;
    }
    return run.run();
  }

  /**
   * Copies are on twins whose loads keep changing, so that one query's attempts, and one origin's
   * queries, read a peer at either copy. Seeds take turns at tables, walks, paths and outages.
   */
  static Coverage runWithTwins(long seed, boolean hasLiar, boolean tracing) {
    int kind = Math.floorMod(seed, 4);
    Learning learning = kind == 1 ? Learning.BY_QUERIES : Learning.NONE;
    Function<Dice, Workload> workloads =
        kind == 0 ? Workload::draw : kind == 1 ? Workload::drawForPaths : Workload::drawForWalks;
    var run =
        new Simulation(seed, workloads, /* proving= */ false, learning, Placement.TWINS, tracing);
    var loads = new Dice(seed + (1L << 41));
    for (SimulatedNode node : run.network.nodes) {
      double full = loads.pick(0, 50, 95) / 100.0;
      node.busyPercent = () -> loads.chance(full) ? 100 : loads.below(30);
    }
    if (kind == 1) {
      run.learnAndSpoilPaths(seed);
    }
    run.hasOutages = kind == 3;
    List<Liar.Lie> lies = kind == 2 && seed % 8 == 2 ? Liar.Lie.ABOUT_CONSULTS : Liar.Lie.IN_WALKS;
    Liar liar = hasLiar && kind >= 2 ? run.addLiar(seed, lies) : null;
    Coverage coverage = run.run();
    return liar == null ? coverage : coverage.plus(Coverage.ofLies(run.audits, liar));
  }

  /**
   * Walks are slow, and half of the twins are always full. So in those seeds where every query
   * counts as having minutes, a walk leaves one twin for the other on its way. In a third, origins
   * keep tables, and with those the twins that they have left.
   */
  static Coverage runWithFullTwins(long seed, boolean hasLiar, boolean tracing) {
    var run =
        new Simulation(
            seed,
            Workload::drawForWalks,
            /* proving= */ false,
            Learning.NONE,
            Placement.TWINS,
            tracing);
    run.network.latency += SECOND / 10;
    var loads = new Dice(seed + (1L << 41));
    for (SimulatedNode node : run.network.nodes) {
      int percent = loads.pick(0, 100);
      node.busyPercent = () -> percent;
      node.kept = seed % 3 == 0 ? new KeptDisk(run.scheduler, loads.split()) : null;
    }
    run.hasOutages = seed % 4 == 3;
    Liar liar = hasLiar ? run.addLiar(seed, Liar.Lie.IN_WALKS) : null;
    Coverage coverage = run.run();
    return liar == null ? coverage : coverage.plus(Coverage.ofLies(run.audits, liar));
  }

  /**
   * Round trips take over 10 ms, so batches go directly and rounds keep another pace. Even seeds
   * learn paths, and odd ones ask pulled walks. Every third has busy nodes.
   */
  static Coverage runFarApart(long seed, boolean tracing) {
    boolean hasPaths = seed % 2 == 0;
    Simulation run =
        hasPaths
            ? toLearnPaths(seed, Workload::drawForPaths, tracing)
            : new Simulation(seed, Workload::drawForWalks, /* proving= */ false, tracing);
    run.network.latency += SECOND / 150;
    if (hasPaths) {
      run.learnAndSpoilPaths(seed);
    }
    if (seed % 3 == 0) {
      run.network.nodes.forEach(node -> node.busyPercent = () -> 80);
    }
    return run.run();
  }

  /** Peers go away and come back, and every deadline is near, so that many verdicts name them. */
  static Coverage runWithOutages(long seed, boolean tracing) {
    var run = new Simulation(seed, Workload::draw, /* proving= */ false, tracing);
    run.hasOutages = true;
    return run.run();
  }

  /** Most peers have a second replica, and writes skip either. Odd seeds ask pulled walks. */
  static Coverage runWithThreeCopies(long seed, LostDisks lostDisks, boolean tracing) {
    return withThreeCopies(seed, lostDisks, tracing).run();
  }

  /**
   * As with three copies. But just after a query has first read a peer, that is written, and the
   * primary crashes unheard: alone, or with the replicas that have the write.
   */
  static Coverage runWithCrashesAfterWrites(long seed, LostDisks lostDisks, boolean tracing) {
    Simulation run = withThreeCopies(seed, lostDisks, tracing);
    for (Peer peer : run.peers().stream().filter(Peer::hasThreeCopies).limit(3).toList()) {
      History history = run.consortium.history(peer);
      history.onFirstReceipt =
          () -> {
            history.onFirstReceipt = () -> {};
            run.scheduler.after(0, () -> run.writeAndCrash(peer));
          };
    }
    return run.run().plus(run.met);
  }

  private void writeAndCrash(Peer peer) {
    if (isHealed) {
      return;
    }
    consortium.writeFacts(peer);
    ThreeCopies three = requireNonNull(consortium.history(peer).three);
    List<SimulatedNode> holders =
        IntStream.range(0, dice.pick(1, 3))
            .filter(three::hasLatest)
            .mapToObj(index -> network.nodes.get(peer.nodes().get(index)))
            .toList();
    if (nemesis.crashUnheard(dice.shuffled(holders))) {
      met = met.plus(Coverage.of("crashes of %d of a write's copies".formatted(holders.size()), 1));
    }
  }

  private static Simulation withThreeCopies(long seed, LostDisks lostDisks, boolean tracing) {
    Function<Dice, Workload> workloads = seed % 2 == 0 ? Workload::draw : Workload::drawForWalks;
    var run =
        new Simulation(
            seed, workloads, /* proving= */ false, Learning.NONE, Placement.THREE_COPIES, tracing);
    // A node that has started within a few milliseconds of a query may have crashed during it.
    run.scheduler.runUntil(SECOND, () -> false);
    for (Peer peer : run.peers()) {
      if (peer.hasThreeCopies()) {
        History history = run.consortium.history(peer);
        history.three =
            new ThreeCopies(
                peer, history.latest(), lostDisks, run.scheduler, run.network, run.dice.split());
        if (run.dice.chance(0.5)) {
          run.consortium.writeFacts(peer);
        }
      }
    }
    return run;
  }

  /**
   * Walks among many nodes, which learn heights, hold calls back, and let the ends of queries with
   * the usual deadline lapse. Heights are false in half of the seeds, and a third keep tables.
   */
  static Coverage runAmongManyNodes(
      long seed, boolean hasLiar, boolean hasOutages, boolean tracing) {
    Simulation run = toLearnPaths(seed, Workload::drawForManyNodes, tracing);
    run.network.heightLies = seed % 2 == 0 ? new HeightLies(run.dice.split()) : null;
    for (SimulatedNode node : run.network.nodes) {
      node.kept = seed % 3 == 0 ? new KeptDisk(run.scheduler, run.dice.split()) : null;
    }
    run.hasUsualDeadlines = true;
    run.learnHeights();
    run.hasOutages = hasOutages;
    Liar liar = hasLiar ? run.addLiar(seed, Liar.Lie.IN_WALKS) : null;
    Coverage coverage = run.run().plus(run.met);
    return liar == null ? coverage : coverage.plus(Coverage.ofLies(run.audits, liar));
  }

  /** A lesson waits for its origin's next visit, so the same origins ask again. */
  private void learnHeights() {
    learnPaths();
    audits.stream()
        .filter(audit -> audit.verdict != null)
        .sorted(Comparator.comparingInt(audit -> -requireNonNull(audit.verdict).stats().peers()))
        .limit(3)
        .forEach(regulars::add);
    for (Audit regular : regulars) {
      var _ = askAgain(regular, Judge.TIME_ENOUGH);
      awaitVerdicts();
    }
    audits.clear();
  }

  /** Every query is a pulled walk. */
  static Coverage runWithWalks(long seed, boolean hasLiar, boolean hasOutages, boolean tracing) {
    var run = new Simulation(seed, Workload::drawForWalks, /* proving= */ false, tracing);
    run.hasOutages = hasOutages;
    if (seed % 4 == 3) { // Rounds are then narrow, if the nodes are few and close.
      run.network.nodes.forEach(node -> node.busyPercent = () -> 60);
    }
    Liar liar = hasLiar ? run.addLiar(seed, Liar.Lie.IN_WALKS) : null;
    Coverage coverage = run.run();
    return liar == null ? coverage : coverage.plus(Coverage.ofLies(run.audits, liar));
  }

  /**
   * Origins keep their walks' records. The same few are asked night after night, and then amid the
   * usual faults. Every fourth seed has paths too.
   */
  static Coverage runWithKeptTables(
      long seed, boolean hasLiar, boolean hasOutages, boolean tracing) {
    boolean hasPaths = seed % 4 == 0;
    Simulation run =
        hasPaths
            ? toLearnPaths(seed, Workload::drawLongChains, tracing)
            : new Simulation(seed, Workload::drawForKeptTables, /* proving= */ false, tracing);
    run.network.latency += seed % 5 == 0 ? SECOND / 150 : 0;
    for (SimulatedNode node : run.network.nodes) {
      node.kept = new KeptDisk(run.scheduler, run.dice.split());
      node.busyPercent = () -> seed % 7 == 0 ? 60 : 0;
    }
    if (hasPaths) {
      run.learnPaths();
      run.audits.clear();
    }
    Coverage nights = run.keepTables();
    if (hasPaths) {
      run.pathFaults.begin();
    }
    run.hasOutages = hasOutages;
    Liar liar = hasLiar ? run.addLiar(seed, Liar.Lie.IN_WALKS) : null;
    Coverage coverage = run.run().plus(nights);
    return liar == null ? coverage : coverage.plus(Coverage.ofLies(run.audits, liar));
  }

  /**
   * Members have {@link OwnRules}. Each of kept tables, paths, probes, outages, a liar, distance,
   * twins and nodes of the last release is in some seeds, whatever else those have.
   */
  static Coverage runWithOwnRules(long seed, boolean tracing) {
    var choice = new Dice(seed + (1L << 44));
    Learning learning =
        choice.chance(0.6) ? Learning.NONE : choice.pick(List.of(Learning.values()));
    Placement placement = choice.chance(0.2) ? Placement.TWINS : Placement.TWO_COPIES;
    var run =
        new Simulation(seed, OwnRules::new, /* proving= */ false, learning, placement, tracing);
    run.network.keyWatch = new KeyWatch(run.consortium, (OwnRules) run.consortium.workload);
    run.network.latency += choice.chance(0.25) ? SECOND / 150 : 0;
    run.network.sealsOpenOnce = true;
    boolean keepsTables = choice.chance(0.4);
    boolean isBusy = choice.chance(0.25);
    long older = choice.chance(0.25) ? sparseBits(choice) : 0;
    for (SimulatedNode node : run.network.nodes) {
      node.kept = keepsTables ? new KeptDisk(run.scheduler, choice.split()) : null;
      node.busyPercent = () -> isBusy && choice.chance(0.7) ? 100 : 0;
      if (older != 0) {
        node.isOlder = other -> ((older >> node.id | older >> other) & 1) != 0;
        node.olderWireVersion = Visit.FIRST_WIRE_VERSION;
      }
    }
    if (learning != Learning.NONE) {
      run.learnPaths();
      run.audits.clear();
    }
    Coverage nights = keepsTables ? run.keepTables() : Coverage.NONE;
    if (learning != Learning.NONE) {
      run.pathFaults.begin();
    }
    run.hasOutages = choice.chance(0.25);
    if (!choice.chance(0.2)) {
      return run.run().plus(nights);
    }
    run.network.keyWatch = null; // The liar reads every frame, and passes on what it likes.
    Liar liar = run.addLiar(seed, choice.chance(0.5) ? Liar.Lie.ABOUT_CONSULTS : Liar.Lie.IN_WALKS);
    return run.run().plus(nights).plus(Coverage.ofLies(run.audits, liar));
  }

  /** About one in four is set. */
  private static long sparseBits(Dice choice) {
    long half = choice.bits();
    return half & choice.bits();
  }

  /** Pulled walks, in which one node forges makers' calls to their certifiers, and the replies. */
  static Coverage runWithForgedConsults(long seed, boolean tracing) {
    var run = new Simulation(seed, Workload::drawForWalks, /* proving= */ false, tracing);
    Liar liar = run.addLiar(seed, Liar.Lie.ABOUT_CONSULTS);
    return run.run().plus(Coverage.ofLies(run.audits, liar));
  }

  /** One node breaks the protocol. */
  static Coverage runWithLiar(long seed, boolean tracing) {
    var run = new Simulation(seed, Workload::draw, /* proving= */ false, tracing);
    Liar liar = run.addLiar(seed, Liar.Lie.WITHOUT_PATHS);
    return run.run().plus(Coverage.ofLies(run.audits, liar));
  }

  /**
   * The nodes learn paths before the usual run begins, and the hints are then spoiled.
   *
   * @param hasLiar whether one node breaks the protocol, while they learn too
   */
  static Coverage runWithPaths(long seed, boolean hasModes, boolean hasLiar, boolean tracing) {
    Function<Dice, Workload> workloads =
        hasModes
            ? dice -> new WithModes(dice.split(), Workload.draw(dice))
            : Workload::drawForPaths;
    Simulation run = toLearnPaths(seed, workloads, tracing);
    Liar liar = hasLiar ? run.addLiar(seed, Liar.Lie.WITH_PATHS) : null;
    run.learnAndSpoilPaths(seed);
    Coverage coverage = run.run();
    return liar == null ? coverage : coverage.plus(Coverage.ofLies(run.audits, liar));
  }

  /** As with paths, but the members probe their own keys before any query, and amid the faults. */
  static Coverage runWithProbes(long seed, boolean hasLiar, boolean tracing) {
    Simulation run = toLearnPaths(seed, Workload::drawForPaths, Learning.BY_PROBES, tracing);
    Liar liar = hasLiar ? run.addLiar(seed, Liar.Lie.WITH_PATHS) : null;
    run.learnAndSpoilPaths(seed);
    Coverage coverage =
        run.run()
            .plus(
                new Coverage(
                    new TreeMap<>(Map.of("paths: links from probes", run.linksFromProbes)), 0));
    return liar == null ? coverage : coverage.plus(Coverage.ofLies(run.audits, liar));
  }

  private static Simulation toLearnPaths(
      long seed, Function<Dice, Workload> workloads, boolean tracing) {
    return toLearnPaths(seed, workloads, Learning.BY_QUERIES, tracing);
  }

  private static Simulation toLearnPaths(
      long seed, Function<Dice, Workload> workloads, Learning learning, boolean tracing) {
    var run =
        new Simulation(
            seed, workloads, /* proving= */ false, learning, Placement.TWO_COPIES, tracing);
    if (run.consortium.workload instanceof LongChains chains && chains.hidesKeys()) {
      run.network.keyWatch = new KeyWatch(run.consortium, chains);
    }
    return run;
  }

  private void learnAndSpoilPaths(long seed) {
    learnPaths();
    pathFaults.checkWhatWasLearned();
    pathFaults.breakAndMendLoops(
        new Dice(seed + (1L << 42)), () -> repeatFamiliarQueries(TIME_TO_MAP_AGAIN));
    audits.clear();
    pathFaults.begin();
  }

  /** The seed chooses everything but the rules, facts and queries. */
  static Coverage run(long seed, Workload workload) {
    return new Simulation(seed, _ -> workload, /* proving= */ false, /* tracing= */ false).run();
  }

  /** Some nodes are of an older release, or seem so for as long as a link is not connected. */
  private void mixReleases(Dice releases) {
    if (releases.chance(0.25)) {
      long older = releases.bits();
      double unconnected = releases.pick(0, 20) / 100.0;
      for (SimulatedNode node : network.nodes) {
        node.isOlder =
            other -> ((older >> node.id | older >> other) & 1) != 0 || releases.chance(unconnected);
      }
    }
  }

  private Liar addLiar(long seed, List<Liar.Lie> lies) {
    network.liar = new Liar(scheduler, network, consortium, lies, new Dice(seed + (1L << 40)));
    return network.liar;
  }

  private Coverage run() {
    // A query takes some tens of hops. Most windows are about as long, so that faults meet it.
    long window = network.latency * dice.magnitude(3, dice.chance(0.85) ? 60 : 3000);
    nemesis.plan(window);
    if (hasOutages) {
      nemesis.planOutages(window);
    }
    for (int left = dice.between(2, 8); left > 0; left--) {
      scheduler.after(dice.below(window), this::ask);
    }
    for (int left = dice.pick(0, 0, 3, 12); left > 0; left--) {
      scheduler.after(dice.below(2 * window), () -> consortium.write(dice.pick(peers())));
    }
    scheduler.runUntil(scheduler.now() + window, () -> false);
    awaitVerdicts();
    pathFaults.end();
    isHealed = true;
    nemesis.healAll();
    checkThatAllIsFreed();
    Coverage amidFaults =
        Coverage.of(peers().size(), nemesis.weather, audits, wiretap)
            .plus(pathFaults.coverage(audits));

    int asked = audits.size();
    List<Audit> queries = audits.stream().filter(audit -> !audit.question.wantsProof()).toList();
    dice.shuffled(queries).stream().limit(QUERIES_REPEATED).forEach(this::repeatBetweenWrites);
    checkThatAllIsFreed();
    return amidFaults.plus(Coverage.ofRepeats(audits.subList(asked, audits.size())));
  }

  /** Amid no faults, each answer must be the very one that a fresh query gets. */
  private Coverage keepTables() {
    IntStream.range(0, 3).forEach(_ -> ask());
    awaitVerdicts();
    regulars.addAll(audits);
    for (int night = 0; night < NIGHTS; night++) {
      changeOvernight();
      for (Audit regular : regulars) {
        if (askAgain(regular, Judge.TIME_ENOUGH) instanceof Audit kept) {
          awaitVerdicts();
          Audit fresh = send(kept.text, fresh(kept.question), kept.node);
          awaitVerdicts();
          judge.compare(kept, fresh);
        }
      }
    }
    changeOvernight();
    Coverage coverage = Coverage.ofNights(audits);
    audits.clear();
    return coverage;
  }

  private void changeOvernight() {
    scheduler.runUntil(scheduler.now() + SECOND, () -> false);
    double share = dice.pick(0, 10, 30) / 100.0;
    for (Peer peer : peers().stream().filter(_ -> dice.chance(share)).toList()) {
      switch (dice.below(12)) {
        case 0 -> consortium.restrict(peer);
        case 1, 2 -> consortium.write(peer);
        case 3, 4, 5 -> consortium.writeAsBefore(peer);
        case 6, 7 -> consortium.breakLink(peer);
        case 8 -> consortium.redirectLink(peer);
        default -> consortium.writeFacts(peer);
      }
    }
    for (Audit regular : regulars) {
      KeptDisk disk = requireNonNull(regular.node.kept);
      if (dice.chance(0.2)) {
        scheduler.after(dice.below(10 * network.latency), disk::harm);
      }
      if (dice.chance(0.2)) {
        disk.restart();
        scheduler.runUntil(scheduler.now() + dice.below(SECOND), () -> false);
      }
    }
  }

  private static Question fresh(Question it) {
    return new Question(
        it.origin(),
        it.token(),
        it.isOwner(),
        it.query(),
        it.asOf(),
        it.epochs(),
        it.notBefore(),
        it.today(),
        it.timeLeft(),
        it.waited(),
        it.evidence(),
        /* isFresh= */ true,
        it.readBy());
  }

  /** Now and then it is of the past, or has another date. Null if it can't be asked there now. */
  private @Nullable Audit askAgain(Audit earlier, long timeLeft) {
    Question first = earlier.question;
    Peer origin = first.origin();
    if (!takesQueries(earlier.node, origin)) {
      return null;
    }
    Map<String, Long> asOf = dice.chance(0.25) ? drawVersions(acknowledged(), origin) : Map.of();
    Query query = parse(earlier.text, origin, asOf, first.isOwner());
    if (query == null) {
      return null;
    }
    var today = dice.chance(0.8) ? first.today() : Dates.of("2027-01-0" + dice.between(1, 9));
    var time = Duration.ofMillis(timeLeft / MILLISECOND);
    return send(
        earlier.text,
        new Question(origin, first.token(), first.isOwner(), query, asOf, today, time),
        earlier.node);
  }

  /** Amid no faults, the deepest of a few queries are repeated, with time for walks in between. */
  private void learnPaths() {
    if (dice.chance(0.7)) {
      peers().forEach(consortium::mendLinks);
    }
    if (network.nodes.getFirst().startsProbes()) {
      network.nodes.forEach(SimulatedNode::ring);
      scheduler.runUntil(scheduler.now() + TIME_TO_MAP_AGAIN, () -> false);
      linksFromProbes = network.links().size();
    }
    for (int left = QUERIES_TO_LEARN_FROM; left > 0; left--) {
      ask();
    }
    awaitVerdicts();
    audits.stream()
        .sorted(
            Comparator.comparingInt(
                audit -> audit.verdict == null ? 0 : -audit.verdict.stats().hops()))
        .limit(dice.between(1, 3))
        .forEach(audit -> familiarQueries.add(audit.text));
    // Only some of a deep query's hops ask for a mapping, so a short chain needs several tries.
    for (int round = 0; round < 8 && (round < 2 || network.links().isEmpty()); round++) {
      repeatFamiliarQueries(TIME_TO_LEARN);
    }
  }

  private void repeatFamiliarQueries(long pause) {
    familiarQueries.forEach(this::ask);
    awaitVerdicts();
    scheduler.runUntil(scheduler.now() + pause, () -> false);
  }

  private void awaitVerdicts() {
    scheduler.runUntil(
        scheduler.now() + (proving ? 2 : 1) * (Judge.TIME_ENOUGH + 2 * SECOND),
        () -> proofsToAsk == 0 && audits.stream().allMatch(Audit::isOver));
    audits.forEach(audit -> audit.require(audit.isOver(), "no verdict came"));
  }

  /**
   * The writes leave the rules and most facts alone, so that some remembered expansions stay true
   * and others don't.
   */
  private void repeatBetweenWrites(Audit earlier) {
    Peer origin = earlier.question.origin();
    for (int round = 0; round < REPETITIONS && takesQueries(earlier.node, origin); round++) {
      if (askAgain(earlier, Judge.TIME_ENOUGH) != null) {
        awaitVerdicts();
      }
      peers().stream().filter(_ -> dice.chance(0.5)).forEach(consortium::writeFacts);
    }
  }

  /** Null if the origin refuses the query because a call in it fits none of its modes. */
  private @Nullable Query parse(String text, Peer origin, Map<String, Long> asOf, boolean isOwner) {
    History history = consortium.history(origin);
    long version = asOf.getOrDefault(Consortium.name(origin), history.latest());
    try {
      return Query.parse(text, history.at(version).program(), isOwner);
    } catch (InvalidException e) {
      if ((consortium.workload instanceof WithModes
              || consortium.workload instanceof LongChains
              || consortium.workload instanceof OwnRules)
          && e.diagnostic().code().equals("fits_no_mode")) {
        return null;
      }
      throw e;
    }
  }

  private void ask() {
    if (!regulars.isEmpty() && dice.chance(0.8)) {
      var _ = askAgain(dice.pick(regulars), drawTimeLeft());
      return;
    }
    ask(familiarQueries.isEmpty() || dice.chance(0.25) ? null : dice.pick(familiarQueries));
  }

  /**
   * @param wanted null for a new query
   */
  private void ask(@Nullable String wanted) {
    Peer origin = dice.pick(peers());
    SimulatedNode node = network.nodes.get(Nemesis.anyCopyOf(origin, dice));
    History history = consortium.history(origin);
    if (history.latest() == 0 || !takesQueries(node, origin)) {
      return;
    }
    Map<String, Long> acknowledged = acknowledged();
    Map<String, Long> asOf = dice.chance(0.2) ? drawVersions(acknowledged, origin) : Map.of();
    boolean isOwner = dice.chance(0.4);
    String text = wanted != null ? wanted : consortium.workload.query();
    Query query = parse(text, origin, asOf, isOwner);
    if (query == null) {
      return;
    }
    var question =
        new Question(
            origin,
            isOwner ? "owner" : "auditor",
            isOwner,
            query,
            asOf,
            // Queries that share plans and caches have different dates.
            Dates.of("2027-01-0" + (3 + audits.size() % 3)),
            Duration.ofMillis(drawTimeLeft() / MILLISECOND));
    Audit audit = send(text, question, node);
    if (dice.chance(0.03)) {
      scheduler.after(network.latency * dice.magnitude(1, 30), () -> node.cancel(audit));
    }
  }

  private long drawTimeLeft() {
    if (hasOutages) {
      return dice.chance(0.5) ? dice.magnitude(MILLISECOND, 3 * SECOND) : dice.below(15 * SECOND);
    }
    if (hasUsualDeadlines && dice.chance(0.7)) {
      return Judge.USUAL_TIME;
    }
    return dice.chance(0.1) ? dice.magnitude(MILLISECOND, 3 * SECOND) : Judge.TIME_ENOUGH;
  }

  private Audit send(String text, Question question, SimulatedNode node) {
    var audit =
        new Audit(
            dice.bits(), text, question, node, scheduler.now(), acknowledged(), this::conclude);
    audits.add(audit);
    scheduler.trace(() -> "ASKED " + audit);
    node.ask(audit);
    return audit;
  }

  private void conclude(Audit audit) {
    judge.judge(audit);
    Verdict verdict = requireNonNull(audit.verdict);
    if (!proving || audit.question.wantsProof() || !verdict.isComplete() || audit.rows.isEmpty()) {
      return;
    }
    List<List<Value>> rows = List.copyOf(audit.rows);
    List<Value> mixed =
        IntStream.range(0, rows.getFirst().size()).mapToObj(i -> dice.pick(rows).get(i)).toList();
    for (List<Value> row : new LinkedHashSet<>(List.of(dice.pick(rows), mixed))) {
      Question why =
          audit.question.about(
              audit.question.query().filledIn(row), verdict.versions(), /* proof= */ true);
      proofsToAsk++;
      scheduler.after(
          0,
          () -> {
            proofsToAsk--;
            if (takesQueries(audit.node, why.origin())) {
              send("why " + row + " in " + audit.text, why, audit.node);
            }
          });
    }
  }

  private boolean takesQueries(SimulatedNode node, Peer origin) {
    History history = consortium.history(origin);
    boolean isCurrent =
        history.three == null
            || history.three.copies.shown(origin.nodes().indexOf(node.id)) == history.latest();
    return isCurrent
        && node.isRunning()
        && node.copies.isServing(origin)
        && !nemesis.isDoomed(origin, node.id);
  }

  private Map<String, Long> acknowledged() {
    Map<String, Long> versions = new LinkedHashMap<>();
    peers().forEach(peer -> versions.put(Consortium.name(peer), consortium.history(peer).latest()));
    return versions;
  }

  private Map<String, Long> drawVersions(Map<String, Long> latest, Peer origin) {
    Map<String, Long> versions = new LinkedHashMap<>();
    latest.forEach(
        (name, version) -> {
          if (dice.chance(0.03) && !name.equals(Consortium.name(origin))) {
            versions.put(name, version + 1000);
          } else if (version > 0 && dice.chance(0.7)) {
            versions.put(name, 1 + dice.below(version));
          }
        });
    return versions;
  }

  /** At once if nothing went wrong. Otherwise a site that was never told waits for its deadline. */
  private void checkThatAllIsFreed() {
    scheduler.runUntil(scheduler.now() + Network.LATEST_ECHO, network::isQuiet);
    long limit =
        scheduler.now()
            + (nemesis.weather == Nemesis.Weather.FAIR && network.liar == null && !hasOutages
                ? 0
                : 2 * Judge.TIME_ENOUGH);
    do {
      scheduler.runUntil(scheduler.now() + SECOND, () -> false);
    } while (scheduler.now() < limit && !network.nodes.stream().allMatch(SimulatedNode::isEmpty));
    // A Finish may have waited for a packet to share, and then have taken a slow link.
    scheduler.runUntil(
        network.latestArrival, () -> network.nodes.stream().allMatch(SimulatedNode::isEmpty));
    awaitEndsOfReopenedSites();
    requireOfAll(SimulatedNode::hasNoTables);
    if (wiretap.visits() > 0) {
      scheduler.runUntil(scheduler.now() + TIME_FOR_ENDS_TO_LEAVE, () -> false);
      scheduler.runUntil(network.latestArrival + SECOND, () -> false);
    }
    awaitEndsOfReopenedSites();
    if (hasUsualDeadlines && !network.nodes.stream().allMatch(SimulatedNode::isEmpty)) {
      met = met.plus(Coverage.of("times that ends were left to lapse", 1));
      scheduler.runUntil(scheduler.now() + Judge.USUAL_TIME, () -> false);
    }
    requireOfAll(SimulatedNode::isEmpty);
    scheduler.runUntil(scheduler.now() + SECOND, () -> false);
    if (!familiarQueries.isEmpty()) {
      scheduler.runUntil(scheduler.now() + TIME_FOR_WALKS_TO_END, () -> false);
    }
    for (SimulatedNode node : network.nodes) {
      if (node.isEmpty() && node.hasTimers() && !node.startsProbes()) {
        throw new AssertionError("n" + node.id + " holds nothing, and yet wants to wake");
      }
    }
  }

  /**
   * A late duplicate opens a site again, until its report has brought it another Finish. That is
   * awaited only while frames are on their way, so a site that nobody is going to end is noticed.
   */
  private void awaitEndsOfReopenedSites() {
    while (scheduler.now() <= network.latestArrival
        && !network.nodes.stream().allMatch(SimulatedNode::hasNoTables)) {
      scheduler.runUntil(network.latestArrival + TIME_FOR_TURNS, () -> false);
    }
  }

  private void requireOfAll(Predicate<SimulatedNode> isFreed) {
    for (SimulatedNode node : network.nodes) {
      if (!isFreed.test(node)) {
        throw new AssertionError("n" + node.id + " still holds " + node.footprint());
      }
    }
  }

  private List<Peer> peers() {
    return consortium.directory.peers();
  }
}
