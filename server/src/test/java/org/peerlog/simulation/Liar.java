package org.peerlog.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.Forgeries;
import org.peerlog.datalog.engine.Forgeries.Call;
import org.peerlog.datalog.engine.Forgeries.Consult;
import org.peerlog.datalog.engine.WalkEntries;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.path.Link;
import org.peerlog.datalog.engine.path.LinkKey;
import org.peerlog.datalog.engine.path.MappingForgeries;
import org.peerlog.datalog.engine.path.PathForgeries;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.EndedQueries;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.workload.Dice;

/**
 * One node that breaks the protocol with well-formed frames. Its engine answers truthfully for its
 * own peers, and it lies only about others. So a complete answer must still be exactly the
 * fixpoint, and the usual oracle can judge it.
 *
 * <p>It is stronger than a real member. It reads every frame between other nodes as that is sent,
 * and its own frames take no time. It lacks only the tags of other peers' calls: it answers under a
 * guess of those.
 */
final class Liar {
  static final String WORDS = "the liar's own words";

  enum Lie {
    /** Says that a subgoal of another's peer is answered, called, kept or refused. */
    SPEAK_FOR_A_VISIT,
    /** Says that it has sent its own open calls directly, and sends none. */
    WITHHOLD_CALLS,
    /** Replies to a visit to another node. */
    REPLY_TO_VISIT,
    /** Adds to its own reply a record of another's peer. */
    FORGE_RECORD,
    /** Visits a node as only the origin may. */
    VISIT,
    /** Sends what only the origin may. */
    POSE_AS_ORIGIN,
    /** Reports failures and faults of others. */
    ACCUSE,
    /** Reports that it consumed a message for another node. */
    CONSUME,
    /** Sends, or reports, a message with the id of another sender's. */
    REUSE_ID,
    /** Opens a site first, with another date, versions or route. */
    ALTER_TERMS,
    /** Reports an old version of a peer that lives elsewhere. */
    REPORT_VERSION,
    /** Sends answers and edges for a call to another peer. */
    ANSWER,
    /** Says that a call to another peer is complete, or has that peer say so. */
    COMPLETE,
    /** Makes a call that resembles an honest one, so that the latter may be dropped as a repeat. */
    CALL_FIRST,
    /** Makes a site fail. */
    BREAK_SITE,
    /** Gives a false path for a call to another peer. */
    HINT,
    /**
     * Replies to a check of another peer's link under its true ticket, and says that it calls every
     * link there is.
     */
    REPLY_TO_CHECK,
    /** Starts links for another's call, with true tickets. */
    START,
    /** Repeats the steps of others' walks, with false ids and paths. */
    WALK,
    /**
     * Gives its own links false successors and paths. That is lying about its own facts, so only
     * the answers that do not rest on its peers can be judged.
     */
    OWN_LINKS,
    /** Answers, or declines, a maker's call to its certifier, under that call's true number. */
    REPLY_TO_CONSULT,
    /** Asks that certifier something else under the same number, in its own name or the maker's. */
    CONSULT_FIRST;

    static final List<Lie> ABOUT_CONSULTS = List.of(REPLY_TO_CONSULT, CONSULT_FIRST);
    static final List<Lie> WITH_PATHS = List.copyOf(EnumSet.range(SPEAK_FOR_A_VISIT, OWN_LINKS));
    static final List<Lie> IN_WALKS = List.copyOf(EnumSet.range(SPEAK_FOR_A_VISIT, BREAK_SITE));
    static final List<Lie> ABOUT_WALKS = List.copyOf(EnumSet.range(SPEAK_FOR_A_VISIT, VISIT));
    static final List<Lie> WITHOUT_PATHS = List.copyOf(EnumSet.range(POSE_AS_ORIGIN, BREAK_SITE));
    static final List<Lie> ABOUT_PATHS = List.copyOf(EnumSet.range(HINT, OWN_LINKS));
  }

  private record Key(long query, long attempt) {}

  /** What it knows of one attempt, and has reported. */
  private static final class Known {
    final byte[] terms;
    final int origin;
    long site;
    @Nullable Long enginesSite;
    int[] waiting = {};

    /** By id, the visits to it. */
    final Map<Integer, Visit> visits = new HashMap<>();

    /** For each report that it has sent, the number of its engine's last report by then. */
    final List<Integer> enginesReports = new ArrayList<>();

    Known(byte[] terms, long site) {
      this.terms = terms;
      this.origin = Terms.decode(terms).route().originNode();
      this.site = site;
    }
  }

  /** A batch between two other nodes, on its way. */
  private record Overheard(Known known, Message message, int from, int to, long id) {}

  final int node;

  private final Scheduler scheduler;
  private final Network network;
  private final Consortium consortium;
  private final Directory directory;
  private final Dice dice;
  private final List<Lie> lies;
  private final int ownPeer;
  private final double eagerness;
  private final int liesPerQuery;
  private final Forgeries forge = new Forgeries();
  private final Codec codec = new Codec();
  private final Map<Key, Known> attempts = new HashMap<>();
  private final Map<Long, List<Lie>> told = new HashMap<>();
  private long falseWalks;
  private boolean hasFalseLinks;

  Liar(Scheduler scheduler, Network network, Consortium consortium, List<Lie> choices, Dice dice) {
    this.scheduler = scheduler;
    this.network = network;
    this.consortium = consortium;
    this.directory = consortium.directory;
    this.dice = dice;
    Peer own = dice.pick(directory.peers());
    ownPeer = own.id();
    node = dice.chance(0.5) ? own.primary() : own.replica();
    boolean prefersPaths = choices.contains(Lie.WALK) && dice.chance(0.75);
    List<Lie> others = choices.equals(Lie.IN_WALKS) && dice.chance(0.5) ? Lie.ABOUT_WALKS : choices;
    lies =
        dice.shuffled(prefersPaths ? Lie.ABOUT_PATHS : others)
            .subList(0, Math.min(choices.size(), dice.pick(1, 1, 1, 2, 4)));
    eagerness = dice.pick(10, 40, 100) / 100.0;
    liesPerQuery = dice.pick(1, 1, 3, 10);
  }

  boolean hasLiedTo(long query) {
    return told.containsKey(query);
  }

  List<Lie> liesTo(long query) {
    return told.getOrDefault(query, List.of());
  }

  /** Whether the origin can trace to this node every failure that its lies to a query may cause. */
  boolean isTraceable(long query) {
    return Set.of(Lie.POSE_AS_ORIGIN, Lie.ACCUSE, Lie.REPLY_TO_CHECK).containsAll(liesTo(query));
  }

  /** If so, it has made no call, and so no peer can have taken part on its account. */
  boolean hasOnlyForgedReplies(long query) {
    return liesTo(query).stream().allMatch(Lie.REPLY_TO_CHECK::equals);
  }

  /** To be called once the nodes have learned. Not even a path's first link stays true. */
  void falsifyOwnLinks() {
    Hints own = network.nodes.get(node).hints();
    for (Link link : lies.contains(Lie.OWN_LINKS) ? own.links() : List.<Link>of()) {
      var successors = new LinkedHashMap<>(link.successors());
      successors.replaceAll((call, _) -> otherKey(call));
      Row path = SubgoalId.writeAll(falsePath(), new ByteWriter(64)).asRow().copy();
      own.keep(
          new Link(
              link.key(), link.subgoal(), successors, 0, path, link.backoff(), link.mappedIn()));
      hasFalseLinks = true;
    }
  }

  boolean hasFalseLinks() {
    return hasFalseLinks;
  }

  /** Whether the verdict may be wrong, or blame anybody, because of its false links. */
  boolean mayHaveMisled(Verdict verdict) {
    return hasFalseLinks
        && (!verdict.isComplete()
            || directory.peers().stream()
                .anyMatch(
                    peer ->
                        peer.livesOn(node)
                            && verdict.versions().containsKey(Consortium.name(peer))));
  }

  long falseWalks() {
    return falseWalks;
  }

  /** Sees every frame as it is sent, and returns the one that is to go in its place. */
  byte[] onSend(int from, int to, byte[] frame) {
    Message message = Codec.decode(frame);
    if (message instanceof Message.Mapping walk && from != node && to != node) {
      repeatFalsely(walk, to);
    }
    var key = new Key(message.query(), message.attempt());
    if (message instanceof Message.Opening opening
        && opening.terms().length > 0
        && !attempts.containsKey(key)) {
      attempts.put(key, new Known(opening.terms(), dice.bits()));
    }
    if (!(attempts.get(key) instanceof Known known) || known.origin == node) {
      return frame;
    }
    if (from == node && message instanceof VisitReply reply) {
      return codec.encode(falsify(known, reply));
    }
    if (from == node) {
      return message instanceof Message.Report report ? renumber(known, report) : frame;
    }
    if (message instanceof Message.Work work) {
      overhear(new Overheard(known, message, from, to, work.id()), work.batch());
    } else if (message instanceof Message.TableCalls visit) {
      overhear(new Overheard(known, message, from, to, visit.id()), asBatch(known, visit));
    } else if (message instanceof Visit visit && to == node) {
      known.visits.put(visit.id(), visit);
    } else if (message instanceof Visit visit) {
      overhear(new Overheard(known, message, from, to, visit.id()), new byte[0]);
    } else if (message instanceof Message.Bundle bundle) {
      var checks = new Overheard(known, message, from, to, 0);
      if (lies.contains(Lie.REPLY_TO_CHECK) && !bundle.letters().isEmpty() && wantsToLie(checks)) {
        tellAndNote(Lie.REPLY_TO_CHECK, checks, new byte[0]);
      }
      for (Message.SealedBatch each : bundle.sealedBatches()) {
        if (each.node() != node) {
          var in = new ByteReader(each.sealed());
          in.getLong(); // The simulated seal.
          overhear(new Overheard(known, message, each.node(), to, each.id()), in.getBytes());
        }
      }
    }
    return frame;
  }

  /** Its engine is told of releases in the numbers of its own reports. */
  byte[] onReceive(byte[] frame) {
    if (Codec.decode(frame) instanceof Message.Release release
        && attempts.get(new Key(release.query(), release.attempt())) instanceof Known known
        && release.throughReport() < known.enginesReports.size()) {
      int through = Math.max(0, known.enginesReports.get(release.throughReport()));
      return codec.encode(
          new Message.Release(
              release.query(), release.attempt(), release.id(), release.level(), through));
    }
    return frame;
  }

  /** Its engine's reports and its lies are one sequence. A restart of its own it does not hide. */
  private byte[] renumber(Known known, Message.Report report) {
    if (known.enginesSite != null && known.enginesSite != report.site()) {
      known.site = dice.bits();
    }
    known.enginesSite = report.site();
    known.waiting = report.waiting();
    known.enginesReports.add(report.sequence());
    int sequence = known.enginesReports.size() - 1;
    var copy = Forgeries.Report.copyOf(report);
    if (lies.contains(Lie.WITHHOLD_CALLS)) {
      copy.visited.replaceAll(this::withAllKept);
    }
    return codec.encode(copy.build(report, known.site, sequence));
  }

  private VisitReply falsify(Known known, VisitReply honest) {
    // Its own replies are few, so it takes its first chance.
    Lie lie = lies.contains(Lie.FORGE_RECORD) ? Lie.FORGE_RECORD : dice.pick(lies);
    if (liesTo(honest.query()).contains(lie)) {
      return honest;
    }
    VisitReply forged = lie == Lie.HINT ? VisitLies.withHint(honest, falsePath()) : null;
    if (lie == Lie.FORGE_RECORD && known.visits.get(honest.visit()) instanceof Visit visit) {
      Row answer = madeUp(WalkShape.decode(visit.shape()).continuation().goal().answerWidth());
      forged = VisitLies.withForgedRecord(honest, visit, answer, this::isOwn, dice);
    }
    if (forged == null) {
      return honest;
    }
    told.computeIfAbsent(honest.query(), _ -> new ArrayList<>()).add(lie);
    return forged;
  }

  /** But for the calls to its own peers, since to hold those back is to lie about its own facts. */
  private Message.Visited withAllKept(Message.Visited honest) {
    List<WalkEntries.Entry> kept =
        WalkEntries.read(honest.entries()).stream()
            .map(
                it ->
                    new WalkEntries.Entry(
                        it.flags() | (isOwn(it.peer()) ? 0 : WalkEntry.KEPT),
                        it.peer(),
                        it.binding(),
                        it.answers()))
            .toList();
    return new Message.Visited(honest.addressDigest(), honest.tag(), WalkEntries.write(kept));
  }

  private boolean isOwn(int peer) {
    return requireNonNull(directory.peer(peer)).livesOn(node);
  }

  private void overhear(Overheard heard, byte[] batch) {
    if (wantsToLie(heard)) {
      tellAndNote(dice.pick(lies), heard, batch);
    }
  }

  private boolean wantsToLie(Overheard heard) {
    return heard.to != node
        && network.nodes.get(node).isRunning()
        && liesTo(heard.message.query()).size() < liesPerQuery
        && dice.chance(eagerness);
  }

  private void tellAndNote(Lie lie, Overheard heard, byte[] batch) {
    long query = heard.message.query();
    List<Call> calls =
        forge.callsIn(batch).stream()
            .filter(call -> !requireNonNull(directory.peer(call.callee())).livesOn(node))
            .toList();
    if (tell(lie, heard, calls, forge.consultsIn(batch))) {
      told.computeIfAbsent(query, _ -> new ArrayList<>()).add(lie);
      scheduler.trace(() -> "LIE %s by n%d, about %x".formatted(lie, node, heard.id));
    }
  }

  /** Returns false if this batch gives no chance for that lie. */
  private boolean tell(Lie lie, Overheard heard, List<Call> calls, List<Consult> consults) {
    switch (lie) {
      case SPEAK_FOR_A_VISIT -> {
        return speakForOthers(heard, calls);
      }
      case WITHHOLD_CALLS, FORGE_RECORD -> {
        return false;
      }
      case REPLY_TO_VISIT -> {
        if (!(heard.message instanceof Visit visit)) {
          return false;
        }
        inject(
            heard.known.origin,
            network.nodes.get(heard.known.origin).kept instanceof KeptDisk disk
                    && visit.held().length > 0
                ? VisitLies.confirming(visit, disk.store(), consortium)
                : VisitLies.replyTo(visit, dice));
      }
      case VISIT -> {
        if (heard.message instanceof Visit visit && visit.calls().length > 0) {
          inject(heard.to, VisitLies.posing(visit, madeUp(1)));
          return true;
        }
        if (!(heard.message instanceof Message.TableCalls visit)) {
          return false;
        }
        var madeUp =
            new WalkEntries.Entry(
                WalkEntry.OFFER,
                WalkEntries.read(visit.calls()).getFirst().peer(),
                madeUp(1),
                Row.EMPTY);
        inject(
            heard.to,
            new Message.TableCalls(
                visit.query(),
                visit.attempt(),
                visit.id(),
                heard.known.terms,
                CriticalPath.START,
                visit.millisLeft(),
                false,
                visit.shape(),
                visit.inbox(),
                visit.tag(),
                WalkEntries.write(List.of(madeUp))));
      }
      case POSE_AS_ORIGIN -> poseAsOrigin(heard);
      case ACCUSE -> accuse(heard);
      case CONSUME -> report(heard, it -> it.consumed.add(Message.nameOf(heard.from, heard.id)));
      case REUSE_ID -> reuseId(heard);
      case ALTER_TERMS -> alterTerms(heard);
      case REPORT_VERSION -> {
        var work = new Message.PeerWork(dice.pick(directory.peers()).id(), 1, 1, 0, 0);
        if (requireNonNull(directory.peer(work.peer())).livesOn(node)) {
          return false;
        }
        report(heard, it -> it.peers.add(work));
      }
      case BREAK_SITE -> send(heard, heard.to, dice.bits(), new byte[] {-1});
      case ANSWER -> {
        return !calls.isEmpty() && answer(heard, dice.pick(calls));
      }
      case COMPLETE -> {
        return !calls.isEmpty() && complete(heard, dice.pick(calls));
      }
      case CALL_FIRST -> {
        return !calls.isEmpty() && callFirst(heard, dice.pick(calls));
      }
      case HINT -> {
        return !calls.isEmpty() && hint(heard, dice.pick(calls));
      }
      case START -> {
        return !calls.isEmpty() && start(heard, dice.pick(calls));
      }
      case REPLY_TO_CHECK -> {
        return replyToChecks(heard);
      }
      case REPLY_TO_CONSULT -> {
        return !consults.isEmpty() && replyToConsult(heard, dice.pick(consults));
      }
      case CONSULT_FIRST -> {
        return !consults.isEmpty() && consultFirst(heard, dice.pick(consults));
      }
      case WALK, OWN_LINKS -> {
        return false;
      }
    }
    return true;
  }

  /** The calls of a visit as a site would send them, so that every other lie is tried on them. */
  private byte[] asBatch(Known known, Message.TableCalls visit) {
    Route route = Terms.decode(known.terms).route();
    WalkShape shape = WalkShape.decode(visit.shape());
    CallHeader header =
        forge.header(
            CallHeader.Kind.OFFER_AND_FORWARD, shape.goal(), shape.address(route, visit.inbox()));
    return forge.batch(
        batch -> {
          for (WalkEntries.Entry each : WalkEntries.read(visit.calls())) {
            Row name = Row.of(requireNonNull(directory.peer(each.peer())).name());
            if (each.has(WalkEntry.OFFER)) {
              batch.call(
                  header,
                  route.originPeer(),
                  each.peer(),
                  visit.tag(),
                  each.binding().concat(name));
            }
          }
        });
  }

  /** With the true tag, which every peer that the walk reaches is given. */
  private boolean speakForOthers(Overheard heard, List<Call> calls) {
    List<Message.Visited> forged = new ArrayList<>();
    for (Call call : calls) {
      if (call.header().kind() == CallHeader.Kind.OFFER_AND_FORWARD
          && WalkShape.isOpen(call.address(), call.header().goal())) {
        Row binding = call.row().columns(0, call.header().goal().adornment().given());
        var entry = new WalkEntries.Entry(0, call.callee(), binding, Row.EMPTY);
        Row answer = madeUp(requireNonNull(call.address().continuation()).goal().answerWidth());
        int flags = dice.between(1, 2 * WalkEntry.REFUSED - 1);
        List<WalkEntries.Entry> entries =
            List.of(dice.chance(0.5) ? entry.with(flags, answer) : entry.with(flags));
        forged.add(
            new Message.Visited(
                call.header().addressDigest(), call.tag(), WalkEntries.write(entries)));
      }
    }
    if (!forged.isEmpty()) {
      report(heard, it -> it.visited.addAll(forged));
    }
    return !forged.isEmpty();
  }

  private void poseAsOrigin(Overheard heard) {
    long query = heard.message.query();
    long attempt = heard.message.attempt();
    var old = directory.peers().stream().map(peer -> new Message.Version(peer.id(), 1)).toList();
    long millis = Judge.TIME_ENOUGH / Scheduler.MILLISECOND;
    inject(
        dice.chance(0.7) ? heard.to : heard.from,
        dice.pick(
            List.of(
                new Message.Finish(query, attempt),
                new EndedQueries(new long[] {query}),
                new Message.Release(query, attempt, dice.bits(), dice.below(2), 1000),
                new Message.VersionPins(query, attempt, heard.known.terms, millis, old))));
  }

  private void accuse(Overheard heard) {
    Peer peer = dice.pick(directory.peers());
    if (dice.chance(0.5)) {
      var words =
          new Missing(Consortium.name(peer), dice.pick(List.of(Missing.Reason.values())), WORDS);
      report(heard, it -> it.failures.add(new Message.Failure(dice.below(3), words)));
    } else {
      int kind = dice.pick(IntStream.range(0, notices(heard.message, 0).size()).boxed().toList());
      int subject = dice.chance(0.5) ? peer.id() : heard.to;
      if (subject < Math.min(directory.peers().size(), directory.nodes().size())) {
        inject(heard.known.origin, notices(heard.message, subject).get(kind));
      }
    }
  }

  private void reuseId(Overheard heard) {
    long id = dice.chance(0.5) ? heard.id : Message.nameOf(heard.from, heard.id);
    if (dice.chance(0.5)) {
      send(heard, heard.to, id, new byte[0]);
    } else {
      report(heard, it -> it.produced.add(new Message.Produced(id, node, 0, ownPeer)));
      report(heard, it -> it.consumed.add(Message.nameOf(node, id)));
    }
  }

  private void alterTerms(Overheard heard) {
    byte[] honest = heard.known.terms;
    Terms terms =
        dice.chance(0.4) ? Forgeries.on(Dates.of("2020-01-01"), honest) : Terms.decode(honest);
    if (dice.chance(0.5)) {
      directory.peers().forEach(peer -> terms.pins().put(peer.id(), new Pin.AsOf(1)));
    } else {
      terms.route().shunned().add(dice.below(directory.nodes().size()));
    }
    Message like = heard.message;
    long attempt =
        dice.chance(0.7) ? like.attempt() : Terms.attemptId(like.query(), terms.encode());
    long id = dice.bits();
    inject(heard.to, work(heard, attempt, id, terms.encode(), new byte[0]));
    send(heard, heard.to, id, new byte[0]);
  }

  private boolean answer(Overheard heard, Call call) {
    ReturnAddress to = call.address();
    if (to.continuation() instanceof Continuation next
        && call.header().kind() != CallHeader.Kind.CALL
        && call.header().kind() != CallHeader.Kind.FORWARD) {
      // Every peer that the first call reaches is given this tag.
      Row row = call.row().concat(madeUp(next.negated() ? 0 : next.goal().answerWidth()));
      if (dice.chance(0.3)) {
        CallHeader echo = forge.echo(call, row.values().length);
        return send(heard, heard.to, it -> it.call(echo, ownPeer, call.callee(), call.tag(), row));
      }
      return send(heard, to.node(), it -> call.answerContinued(it, row));
    }
    Row row = madeUp(call.header().goal().answerWidth());
    long vertex = dice.bits() | 1;
    return send(
        heard,
        to.node(),
        it -> {
          if (to.traced() && dice.chance(0.5)) {
            it.answer(to.inbox(), vertex, row);
            it.edge(to.inbox(), call.guessedTag(), vertex);
          } else {
            it.answer(to.inbox(), call.guessedTag(), row);
          }
        });
  }

  /** With the true tag, which it would have if the callee forwarded the call to it. */
  private boolean complete(Overheard heard, Call call) {
    ReturnAddress to = call.address();
    if (!to.awaits() || call.header().kind() != CallHeader.Kind.CALL) {
      return false;
    }
    if (dice.chance(0.5)) {
      return send(heard, to.node(), it -> it.complete(to.inbox(), call.tag()));
    }
    Row other = madeUp(call.header().goal().adornment().given());
    return send(
        heard, heard.to, it -> it.call(call.header(), ownPeer, call.callee(), call.tag(), other));
  }

  private boolean callFirst(Overheard heard, Call call) {
    CallHeader.Kind kind = call.header().kind();
    if (call.address().continuation() instanceof Continuation next && dice.chance(0.8)) {
      CallHeader header =
          forge.header(
              call,
              kind == CallHeader.Kind.CALL ? CallHeader.Kind.FORWARD : kind,
              Forgeries.negationOf(next));
      return send(
          heard, heard.to, it -> it.call(header, ownPeer, call.callee(), call.tag(), call.row()));
    }
    return send(
        heard,
        heard.to,
        it -> it.call(call.header(), ownPeer, call.callee(), call.guessedTag(), call.row()));
  }

  private boolean replyToConsult(Overheard heard, Consult call) {
    Row row = madeUp(Goal.readFrom(call.goal().reader()).answerWidth());
    Row answers = dice.chance(0.5) ? new ByteWriter(16).putRow(row).asRow() : Row.EMPTY;
    boolean declines = dice.chance(0.2);
    return send(
        heard,
        heard.from,
        it -> it.consulted(call.site(), call.number(), declines ? null : answers));
  }

  private boolean consultFirst(Overheard heard, Consult call) {
    Row other = madeUp(Goal.readFrom(call.goal().reader()).adornment().given());
    int caller = dice.chance(0.5) ? ownPeer : call.caller();
    return send(
        heard,
        heard.to,
        it -> it.consult(call.site(), call.number(), call.goal(), caller, call.callee(), other));
  }

  private boolean hint(Overheard heard, Call call) {
    Row path = PathForgeries.hint(0, falsePath());
    return send(
        heard, call.address().node(), it -> it.hint(call.header(), call.guessedTag(), path));
  }

  private boolean start(Overheard heard, Call call) {
    List<Link> links = dice.shuffled(network.links()).stream().limit(200).toList();
    ToLongFunction<Link> proof =
        link ->
            PathForgeries.proof(
                link, heard.message.attempt(), call.address().node(), call.address().inbox(), 0);
    return send(
        heard,
        heard.to,
        it ->
            links.forEach(
                link ->
                    it.start(
                        call.header(), call.guessedTag(), link.name(), proof.applyAsLong(link))));
  }

  /** With the version that the true reply will most likely have. */
  private boolean replyToChecks(Overheard heard) {
    if (heard.message instanceof Visit visit && !visit.checks().isEmpty()) {
      inject(
          heard.known.origin,
          VisitLies.replyToChecks(visit, network.links(), madeUp(1), consortium));
      return true;
    }
    if (!(heard.message instanceof Message.Bundle bundle) || bundle.letters().isEmpty()) {
      return false;
    }
    List<Link> others =
        network.links().stream()
            .filter(link -> !requireNonNull(directory.peer(link.subgoal().peer())).livesOn(node))
            .toList();
    List<Message.Letter> replies = new ArrayList<>();
    List<Message.CheckedVersion> versions = new ArrayList<>();
    for (Message.Letter letter : bundle.letters()) {
      List<SubgoalId> checked =
          letter.node() == heard.from ? PathForgeries.checkedBy(letter.bytes()) : List.of();
      for (SubgoalId link : checked) {
        Peer peer = requireNonNull(directory.peer(link.peer()));
        if (!peer.livesOn(node)) {
          versions.add(new Message.CheckedVersion(peer.id(), consortium.history(peer).latest(), 1));
        }
      }
      if (!checked.isEmpty()) {
        replies.add(
            new Message.Letter(
                heard.from,
                PathForgeries.replies(
                    letter.bytes(), bundle.attempt(), heard.from, others, network.links())));
      }
    }
    report(heard, it -> it.paths = new Message.PathNotes(List.of(), replies, versions, List.of()));
    return true;
  }

  /** Before or after the true frame. */
  private void repeatFalsely(Message.Mapping walk, int to) {
    if (lies.contains(Lie.WALK) && dice.chance(eagerness)) {
      falseWalks++;
      byte[] frame = codec.encode(MappingForgeries.falsify(walk, this::otherKey, this::falsePath));
      scheduler.after(
          dice.below(4 * network.latency), () -> network.nodes.get(to).receiveLie(node, frame));
    }
  }

  private LinkKey otherKey(org.peerlog.datalog.engine.path.Call call) {
    List<Link> atPeer =
        network.links().stream().filter(link -> link.subgoal().peer() == call.peer()).toList();
    return atPeer.isEmpty() ? new LinkKey(dice.bits(), 0, 0) : dice.pick(atPeer).key();
  }

  private List<SubgoalId> falsePath() {
    return PathFaults.falsePath(network.links(), dice);
  }

  private Row madeUp(int width) {
    return Row.of(Stream.generate(() -> Value.of(-7)).limit(width).toArray(Value[]::new));
  }

  private boolean send(Overheard heard, int to, Consumer<Batch> entries) {
    if (to != node) {
      send(heard, to, dice.bits(), forge.batch(entries));
    }
    return to != node;
  }

  /** Directly, sealed, or in a report if it is for the origin; and mostly accounted for. */
  private void send(Overheard heard, int to, long id, byte[] batch) {
    var produced = new Message.Produced(id, to, dice.below(2), ownPeer);
    long context = Message.SealedBatch.context(heard.message.attempt(), id);
    if (to == heard.known.origin) {
      report(
          heard,
          it -> {
            it.produced.add(produced);
            it.batch = batch;
          });
    } else if (dice.chance(0.2)
        && network.nodes.get(node).seal(to, context, batch) instanceof byte[] sealed) {
      report(
          heard,
          it -> {
            it.produced.add(produced);
            it.sealedBatches.add(new Message.SealedBatch(to, id, sealed));
          });
    } else {
      inject(to, work(heard, heard.message.attempt(), id, heard.known.terms, batch));
      if (dice.chance(0.8)) {
        report(heard, it -> it.produced.add(produced));
      }
    }
  }

  /** Now and then with no time left, so that the site which it opens is soon dropped. */
  private Message work(Overheard heard, long attempt, long id, byte[] terms, byte[] batch) {
    long millis = dice.chance(0.1) ? 0 : Judge.TIME_ENOUGH / Scheduler.MILLISECOND;
    return new Message.Work(
        heard.message.query(), attempt, id, terms, CriticalPath.START, millis, batch);
  }

  private void report(Overheard heard, Consumer<Forgeries.Report> lie) {
    Known known = heard.known;
    var report = new Forgeries.Report();
    report.waiting = known.waiting;
    lie.accept(report);
    known.enginesReports.add(known.enginesReports.isEmpty() ? -1 : known.enginesReports.getLast());
    inject(known.origin, report.build(heard.message, known.site, known.enginesReports.size() - 1));
  }

  private void inject(int to, Message message) {
    byte[] frame = codec.encode(message);
    scheduler.after(0, () -> network.nodes.get(to).receiveLie(node, frame));
  }

  /** One of each kind, about this node, peer or time. */
  private static List<Message.Notice> notices(Message like, int subject) {
    long query = like.query();
    long attempt = like.attempt();
    return List.of(
        new Message.Fault(query, attempt, new FaultCause.LinkLost(subject)),
        new Message.Fault(query, attempt, new FaultCause.CopyUnavailable(subject)),
        new Message.Fault(query, attempt, new FaultCause.TooBig(subject)),
        new Message.Fault(query, attempt, new FaultCause.NodeFull(subject)),
        new Message.Fault(query, attempt, new FaultCause.Bug(subject)),
        new Message.Fault(query, attempt, new FaultCause.LinkSilent(subject)),
        new Message.Fault(query, attempt, new FaultCause.OriginUnknown(subject)),
        new Message.Fault(query, attempt, new FaultCause.StaleKey(subject)),
        new Message.Overloaded(query, attempt),
        new Message.LeaseDue(query, attempt, subject),
        new Message.Fault(query, attempt, new FaultCause.Outdated(subject)));
  }
}
