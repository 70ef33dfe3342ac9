package org.peerlog.datalog.engine.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;

/**
 * Follows paths for the tables of a return address's site. Its {@link LinkChecks} travel in
 * letters, and it starts each link that its call leads to. A walk has {@link WalkPaths} instead.
 */
public final class PathFollower {
  private final Supplier<Tickets> tickets;
  private final LinkChecks<Hinted> checks;
  private final Map<Addressee, List<SubgoalId>> unsent = new LinkedHashMap<>();
  private final IntSet reliedOn = new IntLinkedOpenHashSet();

  /** Makes the call that a start stands for. */
  public interface Starter {
    /**
     * @param hintedBy the node on whose word the header and the tag rest
     */
    void start(CallHeader header, long tag, SubgoalId link, long proof, int hintedBy);
  }

  private record Addressee(int node, int period) {}

  private record Hinted(CallHeader header, long tag, int sender) {}

  PathFollower(ToIntFunction<SubgoalId> nodeOf, Supplier<Tickets> tickets, MemoryAccount memory) {
    this.tickets = tickets;
    checks = new LinkChecks<>(nodeOf, call -> Search.of(call.header, call.tag), memory);
  }

  /** See {@link LinkHost#hintFor}. */
  void hinted(int sender, CallHeader header, long tag, Row hint) {
    checks.hinted(
        new Hinted(header, tag, sender),
        hint,
        (check, node) ->
            unsent
                .computeIfAbsent(new Addressee(node, check.period()), _ -> new ArrayList<>())
                .add(check.link()));
  }

  void replied(int sender, PathLetter.Replies letter) {
    for (PathLetter.Reply reply : letter.replies()) {
      var check = new Visit.Check(letter.period(), reply.link());
      checks.replied(sender, check, letter.nonce(), reply.locked());
    }
  }

  boolean hasWork() {
    return checks.hasWork();
  }

  void followNext(Starter starter) {
    checks.followNext(
        (step, nonce, reply) -> {
          List<Tickets.Successor> called = tickets.get().unlock(step.ticket(), nonce, reply);
          if (called != null) {
            SubgoalId link = step.check().link();
            reliedOn.add(link.peer());
            if (!step.isCalled()) {
              Hinted call = step.call();
              starter.start(call.header, call.tag, link, step.ticket().proof(), call.sender);
            }
          }
          return called;
        });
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
}
