package org.peerlog.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.RecordEntries;
import org.peerlog.datalog.engine.WalkEntries;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.BatchReader;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.CallHeaders;
import org.peerlog.datalog.engine.wire.Inquiry;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/** Whom each query has called, read from the batches themselves and not from what sites report. */
final class Calls {
  /**
   * @param isAsk whether it only asks the origin to carry those calls
   * @param listers the peers whose reply only lists them. They are made if the origin takes that.
   */
  private record Sent(
      long attempt,
      long id,
      int from,
      Set<Integer> callees,
      boolean isAsk,
      List<Message.PeerWork> listers) {}

  private record Sealed(int from, long at, Set<Integer> callees) {}

  private final Map<Long, List<Sent>> sent = new HashMap<>();
  private final List<Sealed> sealed = new ArrayList<>();
  private final Set<Long> finishedAttempts = new HashSet<>();

  /** By id, the messages whose reports the origin could apply, each with the peers that made it. */
  private final Map<Long, List<Message.PeerWork>> reported = new HashMap<>();

  void sent(int from, Message message) {
    switch (message) {
      case Message.Work work -> note(work, work.id(), from, calleesIn(work.batch()));
      case Message.TableCalls visit ->
          note(visit, visit.id(), from, peersIn(WalkEntries.read(visit.calls())));
      case Visit visit -> note(visit, 0, from, peersIn(WalkEntries.read(visit.calls())));
      case VisitReply reply -> {
        add(reply, new Sent(reply.attempt(), 0, from, calleesIn(reply), false, reply.peers()));
        Set<Integer> asked = new HashSet<>();
        reply.consults().asks().forEach(ask -> asked.add(ask.peer()));
        add(reply, new Sent(reply.attempt(), 0, from, asked, /* isAsk= */ true, reply.peers()));
      }
      case Message.Report report -> {
        note(report, 0, from, calleesIn(report.batch()));
        report
            .visited()
            .forEach(each -> note(report, 0, from, peersIn(WalkEntries.read(each.entries()))));
      }
      case Message.Finish finish when finish.mayRetry() -> finishedAttempts.add(finish.attempt());
      default -> {}
    }
  }

  /** An open call of the origin's own site may wait for its round until the deadline. */
  void sentToSelf(int node, Message message) {
    if (message instanceof Message.OfVisit) {
      sent(node, message);
    } else if (message instanceof Message.Report report) {
      report
          .visited()
          .forEach(each -> note(report, 0, node, peersIn(WalkEntries.read(each.entries()))));
    }
  }

  /** Such a batch may lie at the origin until the deadline, and so never be seen in a frame. */
  void sealed(int from, byte[] batch, long now) {
    sealed.add(new Sealed(from, now, calleesIn(batch)));
  }

  /** A site's first report needs no other if it answers only the node that it is sent to. */
  void arrived(int to, Message message) {
    if (message instanceof Message.Report report
        && report.sequence() == 0
        && !finishedAttempts.contains(report.attempt())
        && Arrays.stream(report.consumed()).allMatch(name -> Message.senderOf(name) == to)) {
      report.produced().forEach(each -> reported.put(each.id(), report.peers()));
    }
  }

  boolean mayHaveCalled(Audit audit, int peer) {
    return of(audit).stream().anyMatch(each -> each.callees.contains(peer))
        || sealed.stream()
            .anyMatch(each -> each.at >= audit.askedAt && each.callees.contains(peer));
  }

  /**
   * The peers that the origin has called in that attempt, or must know another to have called.
   *
   * @param isInVerdict whether it counts that work. A report may wait for its turn.
   * @param takesAsks of a peer. The origin drops an ask for any other, which so is not called.
   */
  Set<Integer> knownToOrigin(
      Audit audit,
      long attempt,
      Predicate<Message.PeerWork> isInVerdict,
      Predicate<Integer> takesAsks) {
    Set<Integer> peers = new HashSet<>();
    for (Sent each : of(audit)) {
      boolean isKnown =
          (each.from == audit.node.id && each.listers.stream().allMatch(isInVerdict))
              || (reported.get(each.id) instanceof List<Message.PeerWork> makers
                  && makers.stream().allMatch(isInVerdict));
      if (each.attempt == attempt && isKnown) {
        each.callees.stream()
            .filter(peer -> !each.isAsk || takesAsks.test(peer))
            .forEach(peers::add);
      }
    }
    return peers;
  }

  private List<Sent> of(Audit audit) {
    return sent.getOrDefault(audit.id, List.of());
  }

  private void note(Message message, long id, int from, Set<Integer> callees) {
    add(message, new Sent(message.attempt(), id, from, callees, /* isAsk= */ false, List.of()));
  }

  private void add(Message message, Sent calls) {
    sent.computeIfAbsent(message.query(), _ -> new ArrayList<>()).add(calls);
  }

  private static Set<Integer> peersIn(List<WalkEntries.Entry> entries) {
    return entries.stream().map(WalkEntries.Entry::peer).collect(Collectors.toSet());
  }

  private static Set<Integer> calleesIn(VisitReply reply) {
    Set<Integer> peers = new HashSet<>();
    for (RecordEntries.Entry entry : RecordEntries.read(reply.records())) {
      entry.calls().forEach(call -> peers.add(call.callee()));
    }
    return peers;
  }

  private static Set<Integer> calleesIn(byte[] batch) {
    var reader = new Callees();
    try {
      var memory = new MemoryBudget(1L << 60).open(new Asker(0, "wiretap"));
      BatchReader.read(batch, new CallHeaders(memory), reader);
    } catch (MalformedException _) {
      // A liar's, and then this rule is not judged.
    }
    return reader.peers;
  }

  private static final class Callees implements Batch {
    final Set<Integer> peers = new HashSet<>();

    @Override
    public void call(CallHeader header, int caller, int callee, long tag, Row binding) {
      peers.add(callee);
    }

    @Override
    public void start(CallHeader header, long tag, SubgoalId link, long proof) {
      peers.add(link.peer());
    }

    @Override
    public void answer(long inbox, long tag, Row answer) {}

    @Override
    public void continued(long inbox, long tag, long digest, Row answer) {}

    @Override
    public void edge(long inbox, long parent, long child) {}

    @Override
    public void complete(long inbox, long tag) {}

    @Override
    public void failed(long inbox, long tag) {}

    @Override
    public void inquiry(Inquiry inquiry) {}

    @Override
    public void consult(long site, int number, Row goal, int caller, int callee, Row binding) {
      peers.add(callee);
    }

    @Override
    public void consulted(long site, int number, @Nullable Row answers) {}

    @Override
    public void hint(CallHeader header, long tag, Row path) {}
  }
}
