package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.wire.Batch;
import org.peerlog.engine.wire.BatchWriter;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.MessageSink;
import org.peerlog.plan.Operands;
import org.peerlog.store.Page;
import org.peerlog.transport.Links;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * All that a site has to say since its last report: one batch for each node, and the report that
 * accounts for them.
 *
 * <p>Invariant: a message is reported as consumed only together with, or after, all that it
 * produced. Work left over counts as a message to oneself.
 */
final class Outbox {
  private static final byte[] NO_BATCH = {};

  /** More than this from one site adds nothing for the reader of a verdict. */
  private static final int MAX_FAILURES = 1000;

  /** Room for more than this is not worth clearing at every report. */
  private static final int KEPT_PAIRS = 256;

  /** A step of a chain sends no more batches than this, and would only lose time at the origin. */
  private static final int CHAIN_BATCHES = 2;

  private final Site site;
  private final long siteId;
  private final Int2ObjectMap<Draft> drafts = new Int2ObjectLinkedOpenHashMap<>(4);
  private final LongArrayList consumed = new LongArrayList();
  private final List<PeerContext> visits = new ArrayList<>();
  private final List<Message.Failure> failures = new ArrayList<>();
  private final Set<Message.Failure> everFailed = new HashSet<>();
  private final IntSet usedLinks = new IntLinkedOpenHashSet(4);
  private final List<Value> cells = new ArrayList<>();
  private final LongOpenHashSet peerPairs = new LongOpenHashSet(4);
  private long lastPeerPair = -1;
  private int deepestFailure = -1;
  private int rows;
  private long localBytes;
  private int reports;
  private long messagesSent;
  private boolean isInWideRound;

  private static final class Draft {
    final BatchWriter batch;
    final int peer;
    int level;

    Draft(BatchWriter batch, int peer) {
      this.batch = batch;
      this.peer = peer;
    }
  }

  Outbox(Site site, long siteId) {
    this.site = site;
    this.siteId = siteId;
  }

  Batch batchFor(int node, int peer, int level) {
    Draft draft = drafts.get(node);
    if (draft == null) {
      draft = new Draft(new BatchWriter(site.headers), peer);
      drafts.put(node, draft);
    }
    draft.level = Math.max(draft.level, level);
    if (draft.batch.size() > site.limits.batchBytes()) {
      site.endSlice();
    }
    return draft.batch;
  }

  /** The statistics count a message for each pair of peers, as if no two shared a node. */
  void countMessage(int fromPeer, int toPeer) {
    long pair = (long) fromPeer << Integer.SIZE | toPeer;
    if (pair != lastPeerPair) {
      lastPeerPair = pair;
      peerPairs.add(pair);
    }
  }

  /** What a tuple between two peers on this node would have taken on the wire. */
  void countBytes(Value[] tuple, int from, int width) {
    localBytes += 3;
    for (int i = from; i < from + width; i++) {
      localBytes += tuple[i] instanceof Text text ? 1 + text.utf8().length : 4;
    }
  }

  void row(Operands columns, Value[] frame) {
    for (int i = 0; i < columns.size(); i++) {
      cells.add(columns.at(i, frame));
    }
    rows++;
  }

  void fail(int level, Missing missing) {
    var failure = new Message.Failure(level, missing);
    if ((everFailed.size() < MAX_FAILURES || level > deepestFailure) && everFailed.add(failure)) {
      failures.add(failure);
      deepestFailure = Math.max(deepestFailure, level);
    }
  }

  void willReport(PeerContext visit) {
    visits.add(visit);
  }

  void consume(long id) {
    consumed.add(id);
  }

  void joinWideRound() {
    isInWideRound = true;
  }

  int nextReport() {
    return reports;
  }

  /** The nodes that this site has sent to. */
  IntSet usedLinks() {
    return usedLinks;
  }

  /** Sends the batches, then the report. */
  void flush(MessageSink post, CriticalPath criticalPath, long millisLeft) {
    int origin = site.terms.route().originNode();
    List<Message.Produced> produced = new ArrayList<>(drafts.size() + 1);
    byte[] forOrigin = NO_BATCH;
    List<Message.SealedBatch> sealedBatches = new ArrayList<>();
    int roomBytes = isWorthSorting(origin) ? site.limits.batchBytes() : 0;
    long bytes = localBytes;
    for (Draft draft : drafts.values()) {
      if (draft.batch.size() > Links.MAX_FRAME_BYTES / 4 * 3) {
        throw site.tooBig();
      }
    }
    for (Int2ObjectMap.Entry<Draft> entry : drafts.int2ObjectEntrySet()) {
      int node = entry.getIntKey();
      Draft draft = entry.getValue();
      long id = siteId + messagesSent++;
      produced.add(new Message.Produced(id, node, draft.level, draft.peer));
      byte[] batch = draft.batch.toArray();
      if (node == origin) {
        forOrigin = batch;
      } else if (batch.length <= Math.min(roomBytes, site.limits.sealedBatchBytes())
          && post.seals().seal(node, Message.SealedBatch.context(site.query, id), batch)
              instanceof byte[] sealed) {
        sealedBatches.add(new Message.SealedBatch(node, id, sealed));
        roomBytes -= sealed.length;
      } else {
        usedLinks.add(node);
        bytes +=
            post.send(
                node,
                new Message.Work(
                    site.query,
                    site.attempt,
                    id,
                    site.termsFor(node),
                    criticalPath,
                    millisLeft,
                    batch));
      }
    }
    long[] done = consumed.toLongArray();
    consumed.clear();
    if (!site.agenda.isEmpty()) {
      long id = siteId + messagesSent++;
      produced.add(
          new Message.Produced(id, site.node, site.agenda.deepestLevel(), site.busiestPeer()));
      consumed.add(id);
    }
    List<Message.PeerWork> work = new ArrayList<>(visits.size());
    visits.forEach(visit -> work.add(visit.takeWork()));
    var answer = new Page(cells.toArray(Value.NONE), rows, null);
    usedLinks.add(origin);
    var report =
        new Message.Report(
            site.query,
            site.attempt,
            siteId,
            reports++,
            criticalPath,
            done,
            produced,
            site.waits.levels(),
            work,
            List.copyOf(failures),
            peerPairs.size(),
            bytes,
            forOrigin,
            sealedBatches,
            answer);
    post.send(origin, report);
    reset();
  }

  /** Among a few nodes, batches are full already, and rounds would only add to the wait. */
  private boolean isWorthSorting(int origin) {
    int batches = drafts.size() - (drafts.containsKey(origin) ? 1 : 0);
    return site.directory.nodes().size() > site.limits.fewNodes()
        && (isInWideRound || batches > CHAIN_BATCHES);
  }

  private void reset() {
    drafts.clear();
    visits.clear();
    failures.clear();
    cells.clear();
    rows = 0;
    isInWideRound = false;
    localBytes = 0;
    lastPeerPair = -1;
    peerPairs.clear();
    peerPairs.trim(KEPT_PAIRS);
  }
}
