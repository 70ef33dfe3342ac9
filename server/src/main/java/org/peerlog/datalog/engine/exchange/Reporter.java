package org.peerlog.datalog.engine.exchange;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.MessageSink;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.transport.Lane;

/**
 * Sends a site's batches, and then the report that accounts for them in the origin's ledger.
 *
 * <p>Invariant: a message is reported as consumed only together with, or after, all that it
 * produced. Work that is left over counts as a message from the site to itself.
 */
public final class Reporter {
  private static final byte[] NO_BATCH = {};

  /** A step of a chain sends no more batches than this, and would only lose time at the origin. */
  private static final int CHAIN_BATCHES = 2;

  private final long query;
  private final long attempt;
  private final byte[] terms;
  private final int node;
  private final int originNode;
  private final long siteId;
  private final EngineLimits limits;
  private final int directReports;
  private final Waits waits = new Waits();
  private final LongArrayList consumed = new LongArrayList();
  private final IntSet usedLinks = new IntLinkedOpenHashSet(4);

  /** Nodes that are known to have the terms. */
  private final IntSet informed = new IntOpenHashSet(0);

  private int reports;
  private long messagesSent;
  private long bytesSent;
  private boolean isInWideRound;

  /**
   * @param terms encoded
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Attempt(long query, long id, byte[] terms, int originNode) {}

  /**
   * The state of the site's evaluation at the time of a report.
   *
   * @param peers the work that each has done since the last report
   * @param messages between pairs of peers, as if no two shared a node
   * @param leftoverLevel the deepest of the work that is left, or -1 if there is none
   * @param latePeers those to name if that work is never done
   */
  public record Progress(
      List<Message.PeerWork> peers,
      int messages,
      int leftoverLevel,
      List<Integer> latePeers,
      CriticalPath criticalPath,
      long millisLeft,
      Message.PathNotes paths) {}

  /**
   * @param directReports after so many reports, small batches may travel by way of the origin
   */
  public Reporter(Attempt attempt, int node, long siteId, EngineLimits limits, int directReports) {
    this.query = attempt.query;
    this.attempt = attempt.id;
    this.terms = attempt.terms;
    this.node = node;
    this.originNode = attempt.originNode;
    this.siteId = siteId;
    this.limits = limits;
    this.directReports = directReports;
  }

  public Waits waits() {
    return waits;
  }

  /** The nodes that this site has sent to. */
  public IntSet usedLinks() {
    return usedLinks;
  }

  public long bytesSent() {
    return bytesSent;
  }

  public void consume(int sender, long messageId) {
    consumed.add(Message.nameOf(sender, messageId));
  }

  /** That node has the terms, so they need not be sent to it. */
  public void informed(int other) {
    informed.add(other);
  }

  /** Many sites are at work side by side, so the origin should relay what this one sends next. */
  public void joinWideRound() {
    isInWideRound = true;
  }

  public void send(Outbox outbox, Inquiries inquiries, Progress progress, MessageSink sink) {
    Outbox.Contents contents = outbox.take();
    int toOthers = 0;
    for (Outbox.Draft draft : contents.drafts()) {
      toOthers += draft.node == originNode ? 0 : 1;
      if (draft.batch.size() > Lane.QUERY.mostFrameBytes() / 2) {
        throw MemoryLimitException.tooLarge();
      }
    }
    boolean relays = reports >= directReports && toOthers > (isInWideRound ? 0 : CHAIN_BATCHES);
    int relayBytesLeft = relays ? limits.batchBytes() : 0;
    isInWideRound = false;

    List<Message.Produced> produced = new ArrayList<>(contents.drafts().size() + 1);
    List<Message.SealedBatch> relayed = new ArrayList<>();
    byte[] forOrigin = NO_BATCH;
    long bytes = contents.localBytes();
    for (Outbox.Draft draft : contents.drafts()) {
      long id = siteId + messagesSent++;
      produced.add(Message.Produced.of(id, draft.node, draft.level, List.copyOf(draft.peers)));
      if (draft.workLevel > 0) {
        inquiries.noteSent(
            new Message.Produced(id, draft.node, draft.workLevel, draft.peers.firstInt()),
            draft.batch.hasCalls());
      }
      byte[] batch = draft.batch.finish();
      bytesSent += batch.length;
      if (draft.node == originNode) {
        forOrigin = batch;
      } else if (batch.length <= Math.min(relayBytesLeft, limits.sealedBatchBytes())
          && sink.seals().seal(draft.node, Message.SealedBatch.context(attempt, id), batch)
              instanceof byte[] sealed) {
        relayed.add(new Message.SealedBatch(draft.node, id, sealed));
        relayBytesLeft -= sealed.length;
      } else {
        usedLinks.add(draft.node);
        bytes += sink.send(draft.node, work(id, draft.node, progress, batch));
      }
    }

    long[] done = consumed.toLongArray();
    consumed.clear();
    // While an inquiry is open, its waits count as work and need no other release. So a site that
    // never replies can't make the attempt look complete.
    int leftoverLevel =
        Math.max(
            Math.max(progress.leftoverLevel, outbox.restLevel()), inquiries.deepestOpenLevel());
    if (leftoverLevel >= 0) {
      long id = siteId + messagesSent++;
      produced.add(Message.Produced.of(id, node, leftoverLevel, progress.latePeers));
      consume(node, id);
    }
    int sequence = reports++;
    usedLinks.add(originNode);
    sink.send(
        originNode,
        new Message.Report(
            query,
            attempt,
            siteId,
            sequence,
            progress.criticalPath,
            done,
            produced,
            waitingLevels(sequence, inquiries),
            progress.peers,
            contents.failures(),
            progress.messages,
            bytes,
            forOrigin,
            relayed,
            progress.paths,
            contents.visited(),
            contents.rows()));
  }

  private int[] waitingLevels(int sequence, Inquiries inquiries) {
    int[] levels = waits.levelsFor(sequence);
    return levels.length == 0
        ? levels
        : Arrays.stream(levels).filter(level -> !inquiries.isOpen(level)).toArray();
  }

  private Message.Work work(long id, int to, Progress progress, byte[] batch) {
    byte[] needed = informed.contains(to) ? Terms.KNOWN : terms;
    return new Message.Work(
        query, attempt, id, needed, progress.criticalPath, progress.millisLeft, batch);
  }
}
