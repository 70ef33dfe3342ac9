package org.peerlog.engine.wire;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * Packs all that one site has for one node. A subquery is spelled out once, and its bindings refer
 * to it.
 */
public final class BatchWriter implements Batch {
  /**
   * An entry starts with a varint: a subquery's number or an inbox, and one of these in the low
   * bits.
   */
  static final int CALL = 0;

  static final int ANSWER = 1;
  static final int EDGE = 2;
  static final int COMPLETE = 3;
  static final int OFFER = 4;

  /** The site's part of the inboxes that follow. */
  static final int SITE = 5;

  static final int KIND_BITS = 3;

  /** How far back to look for a subquery before spelling it out again. */
  private static final int RECENT = 16;

  /** In this many leading columns, a value that is the same as the last one there is left out. */
  static final int REPEATABLE = Byte.SIZE;

  private static final int LONGEST_REPEATED = 128;

  private final Headers headers;
  private final ByteWriter out = new ByteWriter(256);
  private final List<Subquery> subqueries = new ArrayList<>(2);
  private final @Nullable Value[] above = new Value[REPEATABLE];
  private @Nullable ReturnAddress lastOffered;
  private long lastSite;

  public BatchWriter(Headers headers) {
    this.headers = headers;
  }

  @Override
  public void call(Subquery subquery, int caller, int callee, long tag, Value[] binding) {
    int number = numberOf(subquery);
    start(CALL, number);
    if (number == subqueries.size()) {
      subqueries.add(subquery);
      headers.subqueries.write(subquery, out);
    }
    out.putVarint(caller).putVarint(callee).putVarint(tag);
    values(binding, 0, subquery.goal().adornment().given());
  }

  @Override
  public void offer(ReturnAddress address, int callee, long tag, Value[] answer) {
    boolean repeats = address.equals(lastOffered);
    start(OFFER, repeats ? 0 : 1);
    if (!repeats) {
      headers.addresses.write(address, out);
    }
    lastOffered = address;
    out.putVarint(callee).putVarint(tag);
    values(answer, 0, answer.length);
  }

  @Override
  public void answer(long inbox, long tag, Value[] cells, int from, int width) {
    startReply(ANSWER, inbox).putVarint(tag).putVarint(width);
    values(cells, from, width);
  }

  @Override
  public void edge(long inbox, long parent, long child) {
    startReply(EDGE, inbox).putVarint(parent).putVarint(child);
  }

  @Override
  public void complete(long inbox, long tag) {
    startReply(COMPLETE, inbox).putVarint(tag);
  }

  public int size() {
    return out.size();
  }

  public byte[] toArray() {
    return out.toArray();
  }

  private int numberOf(Subquery subquery) {
    for (int i = subqueries.size() - 1; i >= Math.max(0, subqueries.size() - RECENT); i--) {
      if (subqueries.get(i).equals(subquery)) {
        return i;
      }
    }
    return subqueries.size();
  }

  private ByteWriter startReply(int kind, long inbox) {
    long site = inbox & ~ReturnAddress.MAX_INBOX;
    if (site != lastSite) {
      lastSite = site;
      start(SITE, 0).putLong(site);
    }
    return start(kind, (int) (inbox - site));
  }

  private ByteWriter start(int kind, int subject) {
    return out.putVarint((long) subject << KIND_BITS | kind);
  }

  /** A byte with a bit for each column that is repeated, and then the values of the others. */
  private void values(Value[] cells, int from, int width) {
    if (width == 0) {
      return;
    }
    int place = out.size();
    out.putByte(0);
    for (int i = 0; i < width; i++) {
      Value value = cells[from + i];
      if (i >= REPEATABLE) {
        out.putValue(value);
      } else if (value.equals(above[i]) && mayRepeat(value)) {
        out.array()[place] |= (byte) (1 << i);
      } else {
        out.putValue(value);
        above[i] = value;
      }
    }
  }

  /** Only what is short, so that a small batch can't stand for a vast one. */
  static boolean mayRepeat(Value value) {
    return !(value instanceof Text text) || text.utf8().length <= LONGEST_REPEATED;
  }
}
