package org.peerlog.datalog.engine.exchange;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.BatchWriter;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Inquiry;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.Row;

/**
 * Gathers all that a site has to say until its {@link Reporter} sends it: one batch for each node,
 * any rows of the answer, failures, and counts for the query's statistics.
 */
public final class Outbox {
  /** Of failures that differ from an earlier one only in their detail. */
  private static final int MOST_FURTHER_DETAILS = 1000;

  /** Even the longest then take less than half of a frame. The rest wait for the next report. */
  private static final int FAILURES_PER_REPORT = 500;

  /** One step can make far more than a frame holds, and it can't be paused. */
  private static final int SPLIT_BYTES = Lane.QUERY.mostFrameBytes() / 4;

  /** A walk's reply leaves at this size, so that the origin can work on it meanwhile. */
  private static final int FULL_REPLY_BYTES = 128 << 10;

  private static final int REPLY_OBJECT_BYTES = 256;
  private static final int PEER_BYTES = 32;

  /** What an entry of a batch takes besides its row. */
  private static final int ENTRY_BYTES = 6;

  private static final int ROW_OBJECT_BYTES = 48;

  private final MemoryAccount memory;
  private final int fullBytes;
  private final Runnable whenFull;
  private final Int2ObjectMap<Draft> drafts = new Int2ObjectLinkedOpenHashMap<>(4);

  /** Those that have no room for more, oldest first. A report takes one for each node. */
  private final List<Draft> fullDrafts = new ArrayList<>(0);

  private final Set<Message.Failure> everFailed = new HashSet<>();
  private final Set<Missing.Cause> causes = new HashSet<>();
  private final ArrayDeque<Message.Failure> failures = new ArrayDeque<>(0);

  /** Only a member that forges calls can give an attempt more than one. */
  private final Map<WalkKey, WalkReply> walks = new TreeMap<>();

  private final List<WalkReply> unsentWalks = new ArrayList<>(1);
  private long walkBytes;
  private List<Row> rows = new ArrayList<>();
  private int deepestFailure = -1;
  private int deepestUnsent;
  private int restLevel = -1;
  private long localBytes;
  private long rowBytes;
  private long reservedRowBytes;

  private record WalkKey(int header, long tag) implements Comparable<WalkKey> {
    @Override
    public int compareTo(WalkKey other) {
      return header != other.header
          ? Integer.compare(header, other.header)
          : Long.compare(tag, other.tag);
    }
  }

  /** The batch for one node. */
  static final class Draft {
    final int node;
    final BatchWriter batch;

    /** Those that it is for. */
    final IntLinkedOpenHashSet peers = new IntLinkedOpenHashSet(2);

    /** The deepest that any of its entries works at. */
    int level;

    /** The same, but for its inquiries. */
    int workLevel;

    /** Whether it goes on from a full one, which may arrive after it. */
    boolean isSequel;

    private Draft(int node, BatchWriter batch) {
      this.node = node;
      this.batch = batch;
    }
  }

  /**
   * @param localBytes what the tuples between this node's peers would have taken on the wire
   */
  record Contents(
      Collection<Draft> drafts,
      List<Message.Visited> visited,
      List<Row> rows,
      List<Message.Failure> failures,
      long localBytes) {}

  /**
   * @param whenFull is run whenever a batch, or the rows, have grown past {@code fullBytes}
   */
  public Outbox(MemoryAccount memory, int fullBytes, Runnable whenFull) {
    this.memory = memory;
    this.fullBytes = fullBytes;
    this.whenFull = whenFull;
  }

  /** Where to write an entry of this level, for a peer on another node. */
  public Batch batchFor(int node, int peer, int level) {
    Draft draft = draftFor(node, peer, level);
    draft.workLevel = Math.max(draft.workLevel, level);
    deepestUnsent = Math.max(deepestUnsent, level);
    return draft.batch;
  }

  /**
   * Where to write what is done for a walk. The result may be kept for as long as the site lasts.
   *
   * @param header of the walk's open calls
   */
  public WalkReply walk(CallHeader header, long tag) {
    return walks.computeIfAbsent(
        new WalkKey(header.number(), tag),
        _ -> {
          memory.reserve(REPLY_OBJECT_BYTES);
          return new WalkReply(header, tag, memory, this::replyGrows);
        });
  }

  /** Whether one step has made so many open calls that a report has no room for more. */
  public boolean isWalkOverfull() {
    return walkBytes > SPLIT_BYTES / 4;
  }

  private void replyGrows(WalkReply reply, int bytes) {
    if (reply.isEmpty()) {
      unsentWalks.add(reply);
    }
    walkBytes += bytes;
    if (walkBytes > Math.min(fullBytes, FULL_REPLY_BYTES)) {
      whenFull.run();
    }
  }

  private List<Message.Visited> takeVisited() {
    List<Message.Visited> visited = new ArrayList<>(unsentWalks.size());
    for (WalkReply reply : unsentWalks) {
      visited.add(reply.take());
    }
    unsentWalks.clear();
    walkBytes = 0;
    return visited;
  }

  /** Whether what has been written for that node since the last report is in several batches. */
  public boolean isSplit(int node) {
    return drafts.get(node) instanceof Draft draft && draft.isSequel;
  }

  void send(int node, int peer, int level, Inquiry inquiry) {
    draftFor(node, peer, level).batch.inquiry(inquiry);
  }

  /** Whether anything below that level has failed, or has yet to be sent. */
  boolean isUnfinishedBelow(int level) {
    return Math.max(deepestFailure, deepestUnsent) > level;
  }

  private Draft draftFor(int node, int peer, int level) {
    Draft draft = drafts.get(node);
    if (draft == null || draft.batch.size() > SPLIT_BYTES) {
      Draft next = new Draft(node, new BatchWriter(memory));
      if (draft != null) {
        fullDrafts.add(draft);
        next.isSequel = true;
        whenFull.run();
      }
      draft = next;
      drafts.put(node, draft);
    }
    if (draft.peers.add(peer) && draft.peers.size() > 1) {
      memory.reserve(PEER_BYTES);
    }
    draft.level = Math.max(draft.level, level);
    if (draft.batch.size() > fullBytes) {
      whenFull.run();
    }
    return draft;
  }

  /** Counts the bytes of a tuple between two peers on this node. */
  public void countLocalBytes(Row tuple) {
    localBytes += ENTRY_BYTES + tuple.length();
  }

  /** A row of the query's answer. Only the origin's site has any. */
  public void row(Row row) {
    rowBytes += ROW_OBJECT_BYTES + row.length();
    if (rowBytes > reservedRowBytes) {
      memory.resize(reservedRowBytes, 2 * rowBytes);
      reservedRowBytes = 2 * rowBytes;
    }
    rows.add(row.copy());
    if (rowBytes > fullBytes) {
      whenFull.run();
    }
  }

  public void fail(int level, Missing missing) {
    var failure = new Message.Failure(level, missing);
    boolean isNeeded = causes.add(missing.cause()) || level > deepestFailure;
    if ((isNeeded || everFailed.size() - causes.size() < MOST_FURTHER_DETAILS)
        && everFailed.add(failure)) {
      memory.reserve(missing.memoryBytes());
      failures.add(failure);
      deepestFailure = Math.max(deepestFailure, level);
    }
  }

  /** Whether there is something that the last report had no room for. */
  public boolean hasRest() {
    return restLevel >= 0;
  }

  /** The deepest level of that rest, or -1 if there is none. */
  int restLevel() {
    return restLevel;
  }

  /** Takes all that one report has room for. */
  Contents take() {
    List<Message.Failure> reported = new ArrayList<>();
    while (!failures.isEmpty() && reported.size() < FAILURES_PER_REPORT) {
      reported.add(failures.remove());
    }
    restLevel = failures.isEmpty() ? -1 : deepestFailure;
    var contents = new Contents(takeDrafts(), takeVisited(), rows, reported, localBytes);
    rows = new ArrayList<>();
    memory.resize(reservedRowBytes, 0);
    reservedRowBytes = 0;
    rowBytes = 0;
    localBytes = 0;
    return contents;
  }

  private Collection<Draft> takeDrafts() {
    deepestUnsent = 0;
    if (drafts.isEmpty() && fullDrafts.isEmpty()) {
      return List.of();
    }
    Int2ObjectMap<Draft> taken = new Int2ObjectLinkedOpenHashMap<>(drafts);
    drafts.clear();
    if (!fullDrafts.isEmpty()) {
      IntSet nodes = new IntOpenHashSet();
      for (Draft full : List.copyOf(fullDrafts)) {
        if (nodes.add(full.node)) {
          fullDrafts.remove(full);
          drafts.put(full.node, taken.put(full.node, full));
        }
      }
    }
    taken.values().forEach(draft -> memory.release(PEER_BYTES * (draft.peers.size() - 1L)));
    fullDrafts.forEach(this::noteUnsent);
    drafts.values().forEach(this::noteUnsent);
    return taken.values();
  }

  private void noteUnsent(Draft draft) {
    deepestUnsent = Math.max(deepestUnsent, draft.workLevel);
    restLevel = Math.max(restLevel, draft.level);
  }
}
