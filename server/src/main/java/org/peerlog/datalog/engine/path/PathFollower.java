package org.peerlog.datalog.engine.path;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Row;

/**
 * The part of a return address's site: it has the links of each hinted path checked, opens their
 * replies, and starts those that its call leads to.
 *
 * <p>Invariant: a link is started only if a chain of replies leads to it from the link that a real
 * call reached, and each of those replies came from the node that this attempt uses for its peer.
 */
public final class PathFollower {
  /** Beyond so many checks, or so many links reached, the attempt goes on hop by hop. */
  private static final int MOST = 1 << 16;

  /** A chain's links have about one successor each, and may have so many more at its forks. */
  private static final int SPARE_SUCCESSORS = 32;

  private final ToIntFunction<SubgoalId> nodeOf;
  private final Supplier<Tickets> tickets;
  private final MemoryAccount memory;
  private final Map<Name, Check> checks = new HashMap<>();
  private final Set<Reached> reached = new HashSet<>();
  private final ArrayDeque<Step> ready = new ArrayDeque<>();
  private final Map<Addressee, List<SubgoalId>> unsent = new LinkedHashMap<>();
  private final IntSet reliedOn = new IntLinkedOpenHashSet();
  private long successors;

  /** Makes the call that a start stands for. */
  public interface Starter {
    /**
     * @param hintedBy the node on whose word the header and the tag rest
     */
    void start(CallHeader header, long tag, SubgoalId link, long proof, int hintedBy);
  }

  private record Name(int period, SubgoalId link) {}

  private record Addressee(int node, int period) {}

  private record Hinted(CallHeader header, long tag, int period, int sender) {}

  private record Reached(Search search, SubgoalId link) {}

  /**
   * @param isCalled whether the real call has reached it, so that it needs no start
   */
  private record Step(Hinted call, SubgoalId link, Check check, Ticket ticket, boolean isCalled) {}

  private static final class Check {
    final List<Step> waiting = new ArrayList<>(0);
    byte @Nullable [] reply;
    long nonce;
  }

  PathFollower(ToIntFunction<SubgoalId> nodeOf, Supplier<Tickets> tickets, MemoryAccount memory) {
    this.nodeOf = nodeOf;
    this.tickets = tickets;
    this.memory = memory;
  }

  /** See {@link LinkHost#hintFor}. */
  void hinted(int sender, CallHeader header, long tag, Row hint) {
    if (isDense()) {
      return;
    }
    ByteReader in = hint.reader();
    var call = new Hinted(header, tag, in.getInt(), sender);
    Ticket first = Ticket.readFrom(in);
    List<SubgoalId> path = SubgoalId.readAll(in);
    for (SubgoalId link : path) {
      var name = new Name(call.period, link);
      int node =
          checks.size() >= MOST || checks.containsKey(name)
              ? Route.NOWHERE
              : nodeOf.applyAsInt(link);
      if (node != Route.NOWHERE) {
        memory.reserve(3L * Message.ENTRY_BYTES);
        checks.put(name, new Check());
        unsent.computeIfAbsent(new Addressee(node, call.period), _ -> new ArrayList<>()).add(link);
      }
    }
    if (!path.isEmpty()) {
      approach(call, path.getFirst(), first, /* isCalled= */ true);
    }
  }

  void replied(int sender, PathLetter.Replies letter) {
    for (PathLetter.Reply reply : letter.replies()) {
      if (checks.get(new Name(letter.period(), reply.link())) instanceof Check check
          && check.reply == null
          && nodeOf.applyAsInt(reply.link()) == sender) {
        memory.reserve(reply.locked().length);
        check.reply = reply.locked();
        check.nonce = letter.nonce();
        ready.addAll(check.waiting);
        check.waiting.clear();
      }
    }
  }

  boolean hasWork() {
    return !ready.isEmpty();
  }

  /** Opens one reply. A wrong ticket leaves the link for a right one to reach. */
  void followNext(Starter starter) {
    Step step = ready.remove();
    Hinted call = step.call;
    var name = new Reached(Search.of(call.header, call.tag), step.link);
    if (reached.size() < MOST
        && !reached.contains(name)
        && tickets.get().unlock(step.ticket, step.check.nonce, requireNonNull(step.check.reply))
            instanceof List<Tickets.Successor> called) {
      reached.add(name);
      successors += called.size();
      reliedOn.add(step.link.peer());
      called.forEach(next -> approach(call, next.link(), next.ticket(), /* isCalled= */ false));
      if (!step.isCalled) {
        starter.start(call.header, call.tag, step.link, step.ticket.proof(), call.sender);
      }
    }
  }

  void takeChecks(long site, ObjIntConsumer<PathLetter> send) {
    unsent.forEach(
        (to, links) -> send.accept(new PathLetter.Checks(site, to.period, links), to.node));
    unsent.clear();
  }

  /** The peers whose replies have been followed since the last time. */
  List<Integer> takeReliedOn() {
    List<Integer> peers = new IntArrayList(reliedOn);
    reliedOn.clear();
    return peers;
  }

  /**
   * Such a graph takes few hops anyway, and to check a link costs several times as much as to call
   * it.
   */
  private boolean isDense() {
    return successors > 3L * reached.size() / 2 + SPARE_SUCCESSORS;
  }

  private void approach(Hinted call, SubgoalId link, Ticket ticket, boolean isCalled) {
    if (checks.get(new Name(call.period, link)) instanceof Check check) {
      memory.reserve(2L * Message.ENTRY_BYTES);
      (check.reply == null ? check.waiting : ready)
          .add(new Step(call, link, check, ticket, isCalled));
    }
  }
}
