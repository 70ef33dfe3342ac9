package org.peerlog.datalog.engine.path;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Digests;
import org.peerlog.datalog.engine.wire.LinkRecords;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.MessageSink;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.transport.Seals;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * One site's part in paths. It tells the few calls that reach a link from the many that don't, and
 * carries letters for the site's {@link LinkHost} and {@link PathFollower}, which are made only
 * when they are needed.
 */
public final class SitePaths {
  /** What a check or a reply costs before any rule is run. */
  public static final int STEP_FUEL = 4;

  /**
   * A deep query asks for mappings at one hop in so many, since one mapping covers a chain. It is
   * odd, since a pulled call takes two.
   */
  private static final int HOPS_PER_MAPPING = 3;

  /** Once it has had its first chances. Each further mapping of a loop sends news all round it. */
  private static final int HOPS_PER_LATER_MAPPING = 9;

  private static final int MOST_MAPPINGS = 32;
  private static final int MOST_MAPPINGS_PER_HOP = 8;

  /**
   * A site sends this much of paths, and a little more for each call. In a dense graph every call
   * reaches a link, and their paths would otherwise outweigh the query many times over. So a link
   * with several successors uses up more.
   */
  private static final int FIRST_PATH_BYTES = 16 << 10;

  private static final int PATH_BYTES_PER_CALL = 8;

  /**
   * A check costs several calls. Where hops are cheap, it pays only once a thin chain is all that
   * the query waits for. So no larger message gets hints there, and no link that forks gives one.
   */
  private static final int THIN_MESSAGE_BYTES = 1024;

  private final Hints hints;
  private final Place place;
  private final MemoryAccount memory;
  private final ArrayDeque<Check> checks = new ArrayDeque<>(0);
  private final Map<Integer, ByteWriter> toMap = new HashMap<>(0);
  private @Nullable LinkHost host;
  private @Nullable PathFollower follower;
  private int deepCallsLeft;
  private boolean skipsCalls;
  private int mappingsLeft = MOST_MAPPINGS;
  private long pathBytesLeft = FIRST_PATH_BYTES;

  /** Another's path names a link that this peer has lost, so any call to it may be that link. */
  private int forgetfulPeer = -1;

  /**
   * Which site of which attempt this is.
   *
   * @param siteId fresh and random
   */
  public record Place(int node, long siteId, long attempt, Terms terms, Directory directory) {}

  /** One link that is to be checked for the holder of that scope. */
  record Check(Tickets.Scope scope, SubgoalId link) {}

  /**
   * The call that a start stands for.
   *
   * @param isAnswerToo whether its caller also gives its arguments as an answer
   */
  public record Started(Call call, boolean isAnswerToo) {}

  /** Runs a check in its peer's snapshot, if there is one. */
  public interface Checker {
    /**
     * @param check returns the fuel that it took
     */
    void run(int peer, ToIntFunction<PeerContext> check);
  }

  /** Gives what the reply to a visit's check may bring. */
  public interface RecordSource {
    RecordSource NONE = (_, _, _) -> null;

    @Nullable LinkRecords recordsOf(Call link, PeerContext checked, int mostBytes);
  }

  public SitePaths(Hints hints, Place place, MemoryAccount memory) {
    this.hints = hints;
    this.place = place;
    this.memory = memory;
  }

  /** Describes the message whose calls come next, and so many hops lie behind it. */
  public void beginMessage(int hops, int bytes, long query) {
    hints.noteQuery();
    int spacing = isDeep(hops - 2 * HOPS_PER_MAPPING) ? HOPS_PER_LATER_MAPPING : HOPS_PER_MAPPING;
    deepCallsLeft =
        mappingsLeft > 0 && isDeep(hops) && (hops + query) % spacing == 0
            ? MOST_MAPPINGS_PER_HOP
            : 0;
    skipsCalls = areHopsCheap() && bytes > THIN_MESSAGE_BYTES;
  }

  /** A long walk is deep wherever it is, and meets every loop. Probes find those for less. */
  public void askForNoMappings() {
    mappingsLeft = 0;
  }

  /** Whether a call from another peer is worth giving to {@link #hintFor}. It costs one hash. */
  public boolean mayBeOnChain(int callee, Row binding) {
    pathBytesLeft += PATH_BYTES_PER_CALL;
    return !skipsCalls
        && pathBytesLeft > 0
        && (deepCallsLeft > 0 || callee == forgetfulPeer || hints.mayHave(callee, binding));
  }

  /**
   * What to send to the call's return address, if the call has reached a link with a path. Links
   * outlast the rules and the settings under which they were learnt, so this asks those again.
   */
  public @Nullable Row hintFor(CallHeader header, long tag, PeerContext callee, Row binding) {
    return mayHint(callee, header.goal())
        ? hintFor(header, tag, new Call(callee.id(), header.goal(), binding))
        : null;
  }

  /** The same for a walk's call. The hint goes in the visit's reply. */
  public byte @Nullable [] hintForVisit(Goal goal, PeerContext callee, Row binding) {
    return mayHint(callee, goal)
        ? hintFor(
            new Call(callee.id(), goal, binding),
            Search.OF_VISITS,
            /* isTailCall= */ true,
            Tickets.Scope.ofVisits(place.attempt, hints.period()))
        : null;
  }

  private boolean mayHint(PeerContext callee, Goal goal) {
    return hints.settings().includes(callee.peer()) && Exports.isOpenToAll(callee, goal);
  }

  @Nullable Row hintFor(CallHeader header, long tag, Call call) {
    ReturnAddress to = header.address();
    byte[] hint =
        hintFor(
            call,
            Search.of(header, tag),
            header.kind() != CallHeader.Kind.CALL,
            scope(to.node(), to.inbox(), hints.period()));
    return hint == null ? null : new Row(hint, 0, hint.length);
  }

  private byte @Nullable [] hintFor(
      Call call, Search search, boolean isTailCall, Tickets.Scope scope) {
    Long id = hints.findId(call);
    if (id != null && !host().arrives(search, new SubgoalId(call.peer(), id))) {
      return null;
    }
    if (id != null && hints.find(call) instanceof Link link && (link.hasPath() || link.isWhole())) {
      if (hints.hasExpired(link)) {
        askMapper(call);
        return null;
      }
      if (!link.hasPath()) {
        return null; // It was given up, and another mapping would end the same way.
      }
      long forks = Math.max(1, link.successors().size());
      pathBytesLeft -= link.path().length() * forks * forks;
      return forks > 1 && areHopsCheap() ? null : host().hintFor(link, scope);
    }
    if (isTailCall && (deepCallsLeft > 0 || (id == null && call.peer() == forgetfulPeer))) {
      deepCallsLeft--;
      askMapper(call);
    }
    return null;
  }

  /** At the return address: a hint has come. */
  public void hinted(int sender, CallHeader header, long tag, Row hint) {
    if (follower == null) {
      follower = new PathFollower(this::nodeOf, hints::tickets, memory);
    }
    follower.hinted(sender, header, tag, hint);
  }

  public void receiveChecks(List<Message.Letter> letters, Seals seals) {
    receive(letters, seals, PathLetter.Checks.class);
  }

  /** Those of a visit. */
  public void receiveChecks(List<Visit.Check> asked) {
    for (Visit.Check each : asked) {
      if (isRecent(each.period())) {
        memory.reserve(Message.ENTRY_BYTES);
        checks.add(new Check(Tickets.Scope.ofVisits(place.attempt, each.period()), each.link()));
      }
    }
  }

  /** Leaves the rest of them without a reply. */
  public void dropChecks() {
    checks.clear();
  }

  /** The replies to a visit's checks, which are locked with the {@link #nonce}. */
  public List<VisitReply.Checked> takeChecked() {
    if (host == null) {
      return List.of();
    }
    List<VisitReply.Checked> checked = new ArrayList<>();
    host.takeReplies(
        place.siteId,
        (letter, _) -> {
          for (PathLetter.Reply each : letter.replies()) {
            checked.add(
                new VisitReply.Checked(
                    new Visit.Check(letter.period(), each.link()), each.locked()));
          }
        });
    return checked;
  }

  public long nonce() {
    return place.siteId;
  }

  public void receiveReplies(List<Message.Letter> letters, Seals seals) {
    receive(letters, seals, PathLetter.Replies.class);
  }

  /** Whether its work may lead to calls, so that the ledger must count it. */
  public boolean mayStartLinks() {
    return follower != null
        && (follower.hasWork()
            || checks.stream().anyMatch(each -> each.scope.node() == place.node));
  }

  public boolean hasWork() {
    return !checks.isEmpty() || (follower != null && follower.hasWork());
  }

  /** Replies to one check, or follows one reply. There must be work. */
  public void takeStep(Checker checker, PathFollower.Starter starter) {
    if (checks.isEmpty()) {
      requireNonNull(follower).followNext(starter);
    } else {
      var _ = answerCheck(checker, RecordSource.NONE);
    }
  }

  /** There must be one. Returns the bytes of its reply. */
  public int answerCheck(Checker checker, RecordSource records) {
    Check check = checks.remove();
    if (!(hints.find(check.link) instanceof Link link)) {
      forgetfulPeer = hints.hasRoom() ? check.link.peer() : forgetfulPeer;
    } else if (place.directory.peer(check.link.peer()) instanceof Peer peer
        && hints.settings().includes(peer)) {
      long before = host().lockedBytes;
      checker.run(peer.id(), at -> host().reply(check, place.siteId, link, at, records));
      return (int) (host().lockedBytes - before);
    }
    return 0;
  }

  /** Null unless that link was checked for the header's node, and the proof is of its ticket. */
  public @Nullable Started started(CallHeader header, long tag, SubgoalId link, long proof) {
    return host == null ? null : host.started(header, tag, link, proof);
  }

  /** The subgoals checked since the last time, and not called. The others are logged as calls. */
  public List<Call> onlyChecked() {
    return host == null ? List.of() : host.takeOnlyChecked();
  }

  public List<Call> checkedCalls() {
    return host == null ? List.of() : host.checkedCalls();
  }

  /**
   * What the next report is to tell the origin. Letters to this site itself may leave it more work.
   *
   * @param versions those that checks have pinned since the last report
   */
  public Message.PathNotes takeNotes(List<Message.CheckedVersion> versions, Seals seals) {
    if (host == null && follower == null) {
      return Message.PathNotes.NONE;
    }
    List<Message.Letter> asked = new ArrayList<>();
    List<Message.Letter> replied = new ArrayList<>();
    if (host != null) {
      host.takeReplies(place.siteId, (letter, node) -> post(letter, node, seals, replied));
    }
    if (follower != null) {
      follower.takeChecks(place.siteId, (letter, node) -> post(letter, node, seals, asked));
    }
    return new Message.PathNotes(
        asked, replied, versions, follower == null ? List.of() : follower.takeReliedOn());
  }

  /** Tells the mappers where this query has found paths wanting. */
  public void askForMappings(MessageSink sink) {
    if (!toMap.isEmpty()) {
      toMap.forEach((node, steps) -> sink.send(node, new Message.Mapping(steps.toArray())));
      hints.counter(Hints.Event.FRAMES).add(toMap.size());
      toMap.clear();
    }
  }

  /** One that does not open, or is of the other kind, is dropped. */
  private void receive(
      List<Message.Letter> letters, Seals seals, Class<? extends PathLetter> kind) {
    for (Message.Letter each : letters) {
      byte[] bytes =
          needsSeal(each.node())
              ? seals.open(each.node(), sealContext(), each.bytes())
              : each.bytes();
      if (bytes != null
          && PathLetter.decode(bytes) instanceof PathLetter letter
          && kind.isInstance(letter)) {
        take(letter, each.node());
      }
    }
  }

  private void post(PathLetter letter, int node, Seals seals, List<Message.Letter> letters) {
    if (node == place.node) {
      take(letter, node);
    } else if (!needsSeal(node)) {
      letters.add(new Message.Letter(node, letter.encode()));
    } else if (seals.seal(node, sealContext(), letter.encode()) instanceof byte[] sealed) {
      letters.add(new Message.Letter(node, sealed));
    } else {
      // Any frame opens a link, and so brings the key for next time.
      toMap.computeIfAbsent(node, _ -> new ByteWriter(64));
    }
  }

  private void take(PathLetter letter, int sender) {
    switch (letter) {
      case PathLetter.Checks(long site, int period, List<SubgoalId> links) -> {
        if (isRecent(period)) {
          memory.reserve((long) Message.ENTRY_BYTES * links.size());
          Tickets.Scope scope = scope(sender, site, period);
          links.forEach(link -> checks.add(new Check(scope, link)));
        }
      }
      case PathLetter.Replies replies -> {
        if (follower != null) {
          follower.replied(sender, replies);
        }
      }
    }
  }

  private boolean isRecent(int period) {
    return Math.abs((long) period - hints.period()) <= 1;
  }

  private boolean isDeep(int hops) {
    return 2L * hops / 3 >= hints.settings().deep();
  }

  private boolean areHopsCheap() {
    return place.terms.pulling().areHopsCheap();
  }

  /** The origin must neither read nor forge a letter between two other nodes. */
  private boolean needsSeal(int other) {
    int origin = place.terms.route().originNode();
    return place.node != origin && other != origin;
  }

  /** A digest of other bytes than any batch's, so that neither passes for the other. */
  private long sealContext() {
    return Digests.of(new ByteWriter(32).putLong(place.attempt).putString("path letter"));
  }

  private Tickets.Scope scope(int node, long inbox, int period) {
    return new Tickets.Scope(place.attempt, node, inbox & ~ReturnAddress.MAX_INBOX, period);
  }

  private int nodeOf(SubgoalId link) {
    return place.directory.peer(link.peer()) instanceof Peer peer
        ? place.terms.route().nodeOf(peer)
        : Route.NOWHERE;
  }

  private LinkHost host() {
    if (host == null) {
      host = new LinkHost(hints, memory, this::askMapper);
    }
    return host;
  }

  private void askMapper(Call call) {
    if (mappingsLeft > 0
        && call.isEligible()
        && place.directory.peer(call.peer()) instanceof Peer peer) {
      mappingsLeft--;
      new MappingStep.Visit(peer.id(), call, place.terms.today(), 0, 0, null)
          .writeTo(toMap.computeIfAbsent(peer.primary(), _ -> new ByteWriter(64)));
    }
  }
}
