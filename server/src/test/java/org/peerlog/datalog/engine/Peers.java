package org.peerlog.datalog.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.LoadListener;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Snapshots;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.path.PathForgeries;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.LoadNote;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.store.Generations;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.QueryReader;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.transport.Seals;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.copy.ReaderPair;
import org.peerlog.peer.copy.Readers;
import org.peerlog.peer.copy.VersionAges;
import org.peerlog.peer.disclosure.Guesses;
import org.peerlog.supply.form.OriginFacts;
import org.peerlog.supply.sweep.SweepGuard;

/**
 * Peers a, b, c and so on, with rules only, on a perfect network. No two share a node, so a test
 * can read all that each one is told. Queries are asked at a.
 */
final class Peers {
  private final List<Program> programs = new ArrayList<>();
  private final List<MemoryBudget> memories = new ArrayList<>();
  private final Map<Integer, ReaderPair> readers = new HashMap<>();
  private final Map<Integer, Program> newerPrograms = new HashMap<>();
  private final List<Engine> engines = new ArrayList<>();
  private final List<StringBuilder> heard = new ArrayList<>();
  private final ArrayDeque<Runnable> network = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Directory directory;
  private final EngineLimits limits;
  private final Map<Integer, Directory> otherDirectories = new HashMap<>();
  private UnaryOperator<Message> tamper = UnaryOperator.identity();
  private long nowMillis;
  private long latestVersion = 1;
  private long oldestVersion = 1;
  private final VersionAges versionAges = new VersionAges(() -> nowMillis);
  private final Map<Integer, Long> epochs = new HashMap<>();
  private final Set<Integer> restoredPeers = new HashSet<>();
  private final Set<List<Integer>> probes = new HashSet<>();
  private BiPredicate<Integer, Integer> isHeld = (_, _) -> false;
  private BiPredicate<Integer, Integer> isCut = (_, _) -> false;
  private final List<Delivery> held = new ArrayList<>();
  private final List<Disclosures.Disclosure> disclosed = new ArrayList<>();
  final List<String> slowQueries = new ArrayList<>();
  IntPredicate isLagging = _ -> false;
  private IntPredicate isCongested = _ -> false;
  private IntPredicate lacksOrigin = _ -> false;
  private Map<Integer, CompletableFuture<Boolean>> confirmations = Map.of();
  private boolean othersServe = true;
  private boolean hasSeals;
  private int tokenBytes;
  private boolean keepsOriginsRules;
  private final Map<Long, Program> originsEarlierPrograms = new HashMap<>();
  private final Map<Integer, Hints> hints = new HashMap<>();
  private @Nullable KeptStore kept;
  private boolean originLacksNewcomer;
  private final Map<Integer, Integer> busyPercents = new HashMap<>();

  private int wireVersion = Release.CURRENT.wire().newest();

  private record Delivery(int to, Runnable action) {}

  static final class Answer implements AnswerListener, LoadListener {
    long query;
    boolean hasBegun;
    boolean needsEveryOwnRow = true;
    @Nullable KeyedRows keyedRows;
    @Nullable Runnable onDiscard;
    final List<List<Value>> cells = new ArrayList<>();

    /** Each notice as "peer reason", joined by commas. */
    final List<String> notices = new ArrayList<>();

    Supplier<Verdict> soFar = () -> Verdict.EMPTY;

    private @Nullable Verdict verdict;

    @Override
    public void began(Supplier<Verdict> ofQuery) {
      soFar = ofQuery;
    }

    @Override
    public boolean mayBeRefused() {
      return !hasBegun;
    }

    @Override
    public boolean needsEveryOwnRow() {
      return needsEveryOwnRow;
    }

    @Override
    public @Nullable KeyedRows keyedRows() {
      return keyedRows;
    }

    @Override
    public boolean discardRows() {
      if (onDiscard != null) {
        cells.clear();
        onDiscard.run();
      }
      return onDiscard != null;
    }

    @Override
    public void rows(List<Row> found) {
      found.forEach(row -> cells.add(List.of(row.values())));
    }

    List<String> rows() {
      return cells.stream()
          .map(row -> row.stream().map(Value::toString).collect(Collectors.joining(" ")))
          .toList();
    }

    @Override
    public void verdict(Verdict reached) {
      verdict = reached;
    }

    @Override
    public void waiting(List<Wait> peers) {
      notices.add(
          peers.stream()
              .map(each -> each.peer() + " " + each.reason().code())
              .collect(Collectors.joining(", ")));
    }

    boolean isOver() {
      return verdict != null;
    }

    Verdict verdict() {
      return requireNonNull(verdict, "no verdict yet");
    }

    /** Each as "peer reason". */
    List<String> missing() {
      return verdict().missing().stream()
          .map(each -> each.peer() + " " + each.reason().code())
          .distinct()
          .toList();
    }
  }

  Peers(String... rules) {
    this(EngineLimits.usual(0), rules);
  }

  Peers(EngineLimits limits, String... rules) {
    this(limits, 1L << 30, rules);
  }

  /** With so much memory on each node. */
  Peers(long memoryBytes, String... rules) {
    this(EngineLimits.usual(0), memoryBytes, rules);
  }

  /**
   * @param outcomes by node, what each replica finds when it asks whether it is up to date
   */
  Peers withSecondReplicaOfB(Map<Integer, CompletableFuture<Boolean>> outcomes) {
    confirmations = outcomes;
    versionAges.serve(latestVersion, /* keepsEarlier= */ true);
    skip(1000);
    int second = outcomes.keySet().stream().filter(node -> node != 3).findAny().orElseThrow();
    List<Peer> placed =
        directory.peers().stream()
            .map(peer -> peer.id() == 1 ? new Peer(1, peer.name(), 2, 3, second) : peer)
            .toList();
    var next = new Directory(2, directory.nodes(), placed);
    for (int node = 0; node < engines.size(); node++) {
      otherDirectories.put(node, next);
    }
    return this;
  }

  /** All the peers after b have their copies on b's nodes. */
  Peers onSharedNodes() {
    List<Peer> moved =
        directory.peers().stream()
            .map(peer -> peer.id() == 0 ? peer : new Peer(peer.id(), peer.name(), 2, 3))
            .toList();
    useDirectoryAt(_ -> true, old -> new Directory(1, old.nodes(), moved));
    return this;
  }

  /** A frame on any of these links is lost, and its sender hears of that a moment later. */
  void cut(BiPredicate<Integer, Integer> links) {
    isCut = links;
  }

  /** Lets time pass with no work done. */
  void skip(long millis) {
    nowMillis += millis;
  }

  /** Peer K has its copies on nodes 2K and 2K + 1. */
  private Peers(EngineLimits limits, long memoryBytes, String... rules) {
    this.limits = limits;
    Arrays.stream(rules).map(Program::parse).forEach(programs::add);
    directory =
        new Directory(
            1,
            IntStream.range(0, 2 * rules.length)
                .mapToObj(i -> new NodeAddress(i, "n" + i, "", 0, ""))
                .toList(),
            IntStream.range(0, rules.length)
                .mapToObj(i -> new Peer(i, Value.of(Character.toString('a' + i)), 2 * i, 2 * i + 1))
                .toList());
    programs.forEach(_ -> heard.add(new StringBuilder()));
    for (int node = 0; node < 2 * rules.length; node++) {
      memories.add(new MemoryBudget(memoryBytes));
      engines.add(newEngine(node));
    }
  }

  private Engine newEngine(int node) {
    readers.computeIfAbsent(node / 2, _ -> new ReaderPair(() -> nowMillis));
    var context =
        new SiteContext(
            node,
            () -> directoryAt(node),
            new Copy(node),
            tokenBytes == 0 ? Planner::new : Planner::of,
            disclosed::add,
            SweepGuard.within(Guesses.UNLIMITED),
            limits,
            memories.get(node),
            new ExpansionCache(1 << 16, node),
            hints.computeIfAbsent(node, _ -> Hints.none()),
            new RecordTokens(tokenBytes, Set.of()));
    return new Engine(context, new Machine(node));
  }

  /** The node comes back with no memory of any query, and the origin sees its link break. */
  void restart(int node) {
    restartUnnoticed(node);
    origin().lost(node);
    origin().restored(node);
  }

  /** The same, while the origin hears nothing of it. */
  void restartUnnoticed(int node) {
    engines.set(node, newEngine(node));
    replaceCopy(node);
  }

  /** A copy with no readers takes the place of that node's, as in a move. The engine goes on. */
  void replaceCopy(int node) {
    requireNonNull(readers.get(node / 2)).restart(node % 2, latestVersion);
  }

  /** Every node starts again with these settings, and with the links that it has learnt so far. */
  Peers withPaths(PathSettings settings) {
    for (int node = 0; node < engines.size(); node++) {
      var fresh = PathForgeries.hints(settings, node, () -> nowMillis);
      hints(node).links().forEach(fresh::keep);
      hints.put(node, fresh);
      engines.set(node, newEngine(node));
    }
    return this;
  }

  /** Every node starts again, and remembers its plans, and the tokens of its records. */
  Peers withTokenTables() {
    tokenBytes = 1 << 20;
    for (int node = 0; node < engines.size(); node++) {
      engines.set(node, newEngine(node));
    }
    return this;
  }

  Hints hints(int node) {
    return requireNonNull(hints.get(node));
  }

  /** The origin keeps its walks' records there. */
  Peers keeping(KeptStore store) {
    kept = store;
    return this;
  }

  /** All a walk's calls then go to tables, and its entries come in reports. */
  Peers withoutVisits() {
    wireVersion = Visit.FIRST_WIRE_VERSION - 1;
    return this;
  }

  /** From now on, that is the newest wire version of every link. */
  Peers speaking(int version) {
    wireVersion = version;
    return this;
  }

  /** Small batches may then travel by way of the origin. */
  Peers withSeals() {
    hasSeals = true;
    return this;
  }

  /** For the versions that later queries name. */
  Map<Question.Version, Long> namedEpochs = Map.of();

  /** For later queries. */
  Duration deadline = Duration.ofMinutes(1);

  Answer asAuditor(String text) {
    return finish(start(text, false, false));
  }

  Answer asOwner(String text) {
    return finish(start(text, true, false));
  }

  /** The query is read now, and the origin's version is pinned only when the engines next run. */
  Answer start(String text, boolean isOwner, boolean wantsProof) {
    return start(text, isOwner, wantsProof, Map.of());
  }

  Answer start(String text, boolean isOwner, boolean wantsProof, Map<String, Long> asOf) {
    return start(question(text, isOwner, wantsProof, asOf));
  }

  Question question(String text, boolean isOwner, boolean wantsProof, Map<String, Long> asOf) {
    return new Question(
        directory.peers().getFirst(),
        "tester",
        isOwner,
        Query.parse(text, programs.getFirst(), isOwner),
        asOf,
        namedEpochs,
        Map.of(),
        Dates.TODAY,
        deadline,
        Duration.ZERO,
        wantsProof ? Evidence.DIRECT : Evidence.NONE,
        /* isFresh= */ false,
        keepsOriginsRules ? new Question.ReadBy(latestVersion, programs.getFirst()) : null);
  }

  Answer start(Question question) {
    var answer = new Answer();
    answer.query = random.nextLong();
    origin().ask(answer.query, question, answer, answer);
    return answer;
  }

  Answer finish(Answer answer) {
    while (answer.verdict == null || !network.isEmpty()) {
      step();
    }
    return answer;
  }

  /** Delivers what is on its way, gives each engine a slice, and lets a millisecond pass. */
  void step() {
    deliver();
    nowMillis++;
    engines.forEach(Engine::work);
  }

  void deliver() {
    while (network.poll() instanceof Runnable delivery) {
      delivery.run();
    }
  }

  void pass(int millis) {
    for (int i = 0; i < millis; i++) {
      step();
    }
  }

  int count() {
    return programs.size();
  }

  Engine origin() {
    return node(0);
  }

  MemoryBudget memory(int node) {
    return memories.get(node);
  }

  /** Other members take a little memory each, until the node revokes its largest account. */
  void crowd(int node) {
    MemoryBudget memory = memory(node);
    List<MemoryAccount> others = new ArrayList<>();

    for (long before = memory.revocations(); memory.revocations() == before; ) {
      others.add(memory.open(new Asker(1000 + others.size(), "other")));
      others.getLast().reserve(1);
    }
    others.forEach(MemoryAccount::close);
  }

  Engine node(int id) {
    return engines.get(id);
  }

  /** From now on, frames from the first node to the second wait for {@link #release}. */
  void hold(BiPredicate<Integer, Integer> which) {
    isHeld = which;
  }

  void setBusy(int node, int percent) {
    busyPercents.put(node, percent);
  }

  /** From now on, the links to these nodes say that they are congested. */
  void congest(IntPredicate which) {
    isCongested = which;
  }

  /** From now on, the directory of these nodes lists neither peer a nor its nodes. */
  void forgetOriginAt(IntPredicate nodes) {
    lacksOrigin = nodes;
  }

  /** From now on, the origin's directory lacks the last peer, which has only just joined. */
  void forgetNewcomerAtOrigin() {
    originLacksNewcomer = true;
  }

  void tellOriginOfNewcomer() {
    originLacksNewcomer = false;
  }

  /** From now on, these nodes use that directory. */
  void useDirectoryAt(IntPredicate nodes, UnaryOperator<Directory> change) {
    Directory changed = change.apply(directory);
    for (int node = 0; node < engines.size(); node++) {
      if (nodes.test(node)) {
        otherDirectories.put(node, changed);
      }
    }
  }

  private Directory directoryAt(int node) {
    if (otherDirectories.get(node) instanceof Directory other) {
      return other;
    }
    if (originLacksNewcomer && node == 0) {
      return new Directory(0, directory.nodes(), directory.peers().subList(0, programs.size() - 1));
    }
    return lacksOrigin.test(node)
        ? new Directory(
            0,
            directory.nodes().stream().filter(each -> each.id() >= 2).toList(),
            directory.peers().stream().filter(each -> each.id() != 0).toList())
        : directory;
  }

  /** Each as "peer relation bindings tuples". */
  List<String> disclosed() {
    return disclosed.stream().map(Peers::describe).toList();
  }

  /** The same, each after its caller's name. */
  List<String> disclosedByCaller() {
    return disclosed.stream().map(one -> one.caller().name() + ": " + describe(one)).toList();
  }

  List<Long> disclosedVersions() {
    return disclosed.stream().map(Disclosures.Disclosure::version).toList();
  }

  private static String describe(Disclosures.Disclosure one) {
    return "%s %s %d %d".formatted(one.peer().name(), one.relation(), one.bindings(), one.tuples());
  }

  boolean hasProbed(int from, int to) {
    return probes.contains(List.of(from, to));
  }

  void release() {
    isHeld = (_, _) -> false;
    held.forEach(each -> network.add(each.action));
    held.clear();
  }

  /** Lets through what has been held for one node so far. */
  void release(int to) {
    held.stream().filter(each -> each.to == to).forEach(each -> network.add(each.action));
    held.removeIf(each -> each.to == to);
  }

  /** Lets through one of the frames that have been held, whichever it is. */
  void releaseAny(SplittableRandom choice) {
    if (!held.isEmpty()) {
      network.add(held.remove(choice.nextInt(held.size())).action);
    }
  }

  /** What has been held never arrives. */
  void loseWhatIsHeld() {
    held.clear();
    release();
  }

  long heldFor(int node) {
    return held.stream().filter(each -> each.to == node).count();
  }

  void installAtOrigin(String rules) {
    programs.set(0, Program.parse(rules));
  }

  /** Queries say by which rules they were read, as those that come by HTTP do. */
  Peers keepingOriginsRules() {
    keepsOriginsRules = true;
    return this;
  }

  /** As {@link #installAtOrigin}, but in a new version. */
  void writeRulesAtOrigin(String rules) {
    originsEarlierPrograms.put(latestVersion, programs.getFirst());
    write();
    installAtOrigin(rules);
  }

  /** The peer now answers by other rules, and claims the same version and history as before. */
  void changeStory(char peer, String rules) {
    programs.set(peer - 'a', Program.parse(rules));
  }

  /**
   * From now on, queries read the peer's old rules as if by {@code as_of}, and these are current.
   */
  void supersede(char peer, String rules) {
    newerPrograms.put(peer - 'a', Program.parse(rules));
  }

  /** Every message between nodes passes through this from now on. */
  void tamper(UnaryOperator<Message> edit) {
    tamper = edit;
  }

  /** All the bytes that have reached either of the peer's nodes. */
  String heardBy(char peer) {
    return heard.get(peer - 'a').toString();
  }

  /** Gives every peer a new version, with the same rules. */
  void write() {
    readers.values().forEach(pair -> pair.beforeWrite(latestVersion));
    latestVersion++;
    versionAges.serve(latestVersion, /* keepsEarlier= */ true);
  }

  void dropKeptVersions(int node) {
    requireNonNull(readers.get(node / 2)).dropKeptVersions(node % 2);
  }

  /** Another member needs all of that node's memory for a moment. */
  void takeAllMemory(int node) {
    MemoryBudget memory = memories.get(node);
    List<MemoryAccount> others = new ArrayList<>();
    try {
      for (int member = 100; memory.revocations() == 0; member++) {
        others.add(memory.open(new Asker(member, "other")));
        others.getLast().reserve(64);
      }
    } finally {
      others.forEach(MemoryAccount::close);
    }
    engines.get(node).work();
  }

  Readers readers(int node) {
    return requireNonNull(readers.get(node / 2)).copy(node % 2);
  }

  private final class Copy implements Snapshots {
    private final int node;

    Copy(int node) {
      this.node = node;
    }

    @Override
    public Reading open(Peer peer, Pin pin) {
      return Peers.this.open(peer, pin);
    }

    @Override
    public boolean isSkippable(Peer peer) {
      return peer.maySkip(node);
    }

    @Override
    public List<Peer> skippablePeers() {
      return otherDirectories.getOrDefault(node, directory).peers().stream()
          .filter(this::isSkippable)
          .toList();
    }

    @Override
    public CompletableFuture<Boolean> confirmLatest(Peer peer) {
      return requireNonNull(confirmations.get(node));
    }

    @Override
    public Pin addReader(Peer peer, QueryReader reader) {
      return readers(node).add(reader);
    }

    @Override
    public void removeReader(Peer peer, QueryReader reader) {
      readers(node).remove(reader);
    }

    @Override
    public void forgetReader(Peer peer, OpenQuery query, long version) {
      readers(node).forget(query, version);
    }

    @Override
    public LossAges lossesBefore(Peer peer, long version, int originNode) {
      LossAges ages = readers(node).losses().before(version, originNode);
      return peer.hasThreeCopies() ? ages.withTwoReplicas(versionAges.millisOf(version)) : ages;
    }
  }

  /** The peer goes back to a backup, and writes these rules under the same version number. */
  void restore(char peer, String rules) {
    programs.set(peer - 'a', Program.parse(rules));
    epochs.merge(peer - 'a', 2L, Long::sum);
  }

  /** The same, but the backup is of the first version, so the number goes back too. */
  void restoreFirstVersion(char peer, String rules) {
    restore(peer, rules);
    restoredPeers.add(peer - 'a');
  }

  /** From now on, neither copy of any peer but the origin serves. */
  void stopServing() {
    othersServe = false;
  }

  void resumeServing() {
    othersServe = true;
  }

  /** The versions before the latest are removed, also from under the queries that read them. */
  void sweep() {
    oldestVersion = latestVersion;
  }

  private Reading open(Peer peer, Pin pin) {
    if (!othersServe && peer.id() != 0) {
      return new Reading.Unavailable();
    }
    long version =
        switch (pin) {
          case Pin.Served(long served) -> served;
          case Pin.AsOf(long named) -> named;
          case Pin.Latest _, Pin.NotBefore _ -> latestVersionOf(peer);
        };
    if (version < oldestVersion) {
      return new Reading.VersionGone("it is no longer kept");
    }
    Program program = programs.get(peer.id());
    long epoch = epochs.getOrDefault(peer.id(), 1L);
    return new Reading.Ready(
        new RulesOnly(
            peer.id() == 0 ? originsEarlierPrograms.getOrDefault(version, program) : program,
            newerPrograms.getOrDefault(peer.id(), program),
            version,
            epoch,
            () -> version < oldestVersion));
  }

  OriginFacts originFacts() {
    Peer origin = requireNonNull(directory.peer(0));
    Snapshot latest = ((Reading.Ready) open(origin, new Pin.Latest())).snapshot();
    return new OriginFacts(origin, latest, version -> open(origin, new Pin.Served(version)));
  }

  private long latestVersionOf(Peer peer) {
    return restoredPeers.contains(peer.id()) ? 1 : latestVersion;
  }

  private record RulesOnly(
      Program program, Program currentProgram, long version, long epoch, BooleanSupplier isSwept)
      implements Snapshot {
    @Override
    public Page read(Index index, Value[] key) {
      if (isSwept.getAsBoolean()) {
        throw new UnreadableException("its version has been swept", null);
      }
      return Page.EMPTY;
    }

    @Override
    public boolean isUnchanged(int keyHash, long otherVersion) {
      return true;
    }

    @Override
    public long generation() {
      return Generations.of(program);
    }
  }

  /** Like the real ones, these open each batch only once. */
  private record OnceOnlySeals(Seals seals, Set<Long> opened) implements Seals {
    @Override
    public byte @Nullable [] seal(int node, long context, byte[] contents) {
      return seals.seal(node, context, contents);
    }

    @Override
    public byte @Nullable [] open(int node, long context, byte[] sealed) {
      byte[] contents = seals.open(node, context, sealed);
      return contents != null && opened.add(context + Arrays.hashCode(sealed)) ? contents : null;
    }
  }

  private final class Machine extends FakeHost {
    private final int node;
    private final Set<Long> opened = new HashSet<>();

    Machine(int node) {
      super(() -> nowMillis, random);
      this.node = node;
    }

    @Override
    public void send(int to, byte[] honest) {
      if (to < 2 && lacksOrigin.test(node)) {
        return; // It has no address for that node.
      }
      Message message = Codec.decode(honest);
      boolean wasCompressed = honest.length < new Codec().encode(message).length;
      byte[] frame = new Codec().encode(tamper.apply(message), wasCompressed);
      LoadNote.writeBusyPercent(frame, LoadNote.busyPercentOf(honest));
      heard.get(to / 2).append(new String(frame, ISO_8859_1));
      Runnable delivery = () -> engines.get(to).receive(node, frame);
      if (isCut.test(node, to) || isCut.test(to, node)) {
        network.add(() -> engines.get(node).lost(to));
      } else if (isHeld.test(node, to)) {
        held.add(new Delivery(to, delivery));
      } else {
        network.add(delivery);
      }
    }

    @Override
    public void probe(int other) {
      probes.add(List.of(node, other));
      if (directory.node(other) == null) {
        network.add(() -> engines.get(node).lost(other));
      }
    }

    @Override
    public boolean isCongested(int other) {
      return isCongested.test(other);
    }

    @Override
    public int wireVersion(int other) {
      return wireVersion;
    }

    @Override
    public void wasSlow(long query, String visits) {
      slowQueries.add(visits);
    }

    @Override
    public boolean isLagging(int other) {
      return isLagging.test(other);
    }

    @Override
    public @Nullable KeptStore keptStore() {
      return kept;
    }

    @Override
    public int busyPercent() {
      return busyPercents.getOrDefault(node, 0);
    }

    @Override
    public Seals seals() {
      return hasSeals ? new OnceOnlySeals(new ClearSeals(node), opened) : Seals.NONE;
    }
  }
}
