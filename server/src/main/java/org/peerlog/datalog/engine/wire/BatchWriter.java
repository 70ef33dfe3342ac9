package org.peerlog.datalog.engine.wire;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * Encodes all that one site has for one node. A header is spelled out once, and later entries refer
 * to it by number. Rows are copied as they are, so the receiver can use them where they lie.
 */
public final class BatchWriter implements Batch {
  // An entry starts with a varint: a header's number or an inbox, and one of these in the low bits.
  static final int CALL = 0;
  static final int ANSWER = 1;
  static final int EDGE = 2;
  static final int COMPLETE = 3;

  /**
   * With a subject of 0, gives the site's part of the inboxes that follow. Else an {@link Inquiry},
   * a {@link #CONSULT}, its reply, a {@link #VOUCHED} or a {@link #FAILED}.
   */
  static final int SITE = 4;

  // Subjects of that kind, after those of inquiries.
  static final int CONSULTING_SITE = 3;
  static final int CONSULT = 4;
  static final int CONSULTED = 5;
  static final int DECLINED = 6;
  static final int VOUCHED = 7;
  static final int FAILED = 8;

  static final int HINT = 5;
  static final int START = 6;
  static final int CONTINUED = 7;

  static final int ENTRY_BITS = 3;
  static final List<CallHeader.Kind> KINDS = List.of(CallHeader.Kind.values());

  /** How far back to look for a header before spelling it out again. */
  private static final int RECENT_HEADERS = 16;

  /** More than an entry takes, apart from its row and its header. */
  private static final int ENTRY_BYTES = 48;

  /** The buffer holds this much before the query is charged for it. */
  private static final int FIRST_BYTES = 256;

  /** The buffer doubles as it grows, and is then copied into a frame. */
  private static final long COPIES = 3;

  private final MemoryAccount memory;
  private final ByteWriter out = new ByteWriter(FIRST_BYTES);
  private final List<CallHeader> headers = new ArrayList<>(2);
  private long reservedFor = FIRST_BYTES;
  private long lastSite;
  private long lastConsultingSite;
  private Row lastConsultedGoal = Row.EMPTY;
  private long lastTag;
  private long lastDigest;
  private boolean hasCalls;

  public BatchWriter(MemoryAccount memory) {
    this.memory = memory;
  }

  @Override
  public void call(CallHeader header, int caller, int callee, long tag, Row binding) {
    reserve(binding.length());
    hasCalls = true;
    begin(CALL, header);
    out.putVarint(caller).putVarint(callee);
    putTag(tag).putRow(binding);
  }

  @Override
  public void answer(long inbox, long tag, Row answer) {
    reserve(answer.length());
    startReply(ANSWER, inbox);
    putTag(tag).putRow(answer);
  }

  /** Most digests repeat the one before, and a zero says so. */
  @Override
  public void continued(long inbox, long tag, long digest, Row answer) {
    reserve(answer.length());
    startReply(CONTINUED, inbox);
    putTag(tag).putByte(digest == lastDigest ? 0 : 1);
    if (digest != lastDigest) {
      lastDigest = digest;
      out.putLong(digest);
    }
    out.putRow(answer);
  }

  @Override
  public void edge(long inbox, long parent, long child) {
    reserve(0);
    startReply(EDGE, inbox);
    putTag(parent);
    putTag(child);
  }

  @Override
  public void complete(long inbox, long tag) {
    reserve(0);
    startReply(COMPLETE, inbox);
    putTag(tag);
  }

  @Override
  public void failed(long inbox, long tag) {
    reserve(0);
    int number = numberAtSite(inbox);
    begin(SITE, FAILED).putVarint(number);
    putTag(tag);
  }

  @Override
  public void hint(CallHeader header, long tag, Row hint) {
    reserve(hint.length());
    begin(HINT, header);
    putTag(tag).putRow(hint);
  }

  @Override
  public void start(CallHeader header, long tag, SubgoalId link, long proof) {
    reserve(0);
    hasCalls = true;
    begin(START, header);
    link.writeTo(putTag(tag)).putLong(proof);
  }

  @Override
  public void inquiry(Inquiry inquiry) {
    reserve(inquiry.mostBytes());
    inquiry.writeTo(
        begin(SITE, inquiry instanceof Inquiry.Request ? Inquiry.REQUEST : Inquiry.REPLY));
  }

  /** An empty goal stands for the one before. */
  @Override
  public void consult(long site, int number, Row goal, int caller, int callee, Row binding) {
    reserve(goal.length() + binding.length());
    boolean repeats = goal.equals(lastConsultedGoal);
    lastConsultedGoal = repeats ? lastConsultedGoal : goal.copy();
    beginConsult(CONSULT, site, number).putRow(repeats ? Row.EMPTY : goal);
    out.putVarint(caller).putVarint(callee).putRow(binding);
  }

  @Override
  public void consulted(long site, int number, @Nullable Row answers) {
    reserve(answers == null ? 0 : answers.length());
    beginConsult(answers == null ? DECLINED : CONSULTED, site, number);
    if (answers != null) {
      out.putRow(answers);
    }
  }

  @Override
  public void vouched(int caller, int callee, Row key) {
    reserve(key.length());
    begin(SITE, VOUCHED).putVarint(caller).putVarint(callee).putRow(key);
  }

  private ByteWriter beginConsult(int subject, long site, int number) {
    if (site != lastConsultingSite) {
      lastConsultingSite = site;
      begin(SITE, CONSULTING_SITE).putLong(site);
    }
    return begin(SITE, subject).putVarint(number);
  }

  /** Whether it gives its addressee a subgoal to evaluate. */
  public boolean hasCalls() {
    return hasCalls;
  }

  public int size() {
    return out.size();
  }

  /** Returns the batch, and gives the writer's memory back. Nothing more may be written. */
  public byte[] finish() {
    memory.release(COPIES * (reservedFor - FIRST_BYTES));
    return out.toArray();
  }

  private int numberOf(CallHeader header) {
    for (int i = headers.size() - 1; i >= Math.max(0, headers.size() - RECENT_HEADERS); i--) {
      if (headers.get(i) == header) {
        return i;
      }
    }
    return headers.size();
  }

  /** An empty address stands for that of the header before. */
  private void define(CallHeader header) {
    reserve(header.encodedGoal.length() + header.encodedAddress.length());
    boolean repeats =
        !headers.isEmpty() && headers.getLast().addressNumber() == header.addressNumber();
    out.putByte(KINDS.indexOf(header.kind()))
        .putRow(header.encodedGoal)
        .putRow(repeats ? Row.EMPTY : header.encodedAddress);
    headers.add(header);
  }

  /** A tag's high half is random, but most tags repeat the one before, and a zero says so. */
  private ByteWriter putTag(long tag) {
    if (tag == lastTag) {
      return out.putByte(0);
    }
    lastTag = tag;
    return out.putVarint(Integer.toUnsignedLong((int) tag) + 1).putFixedInt((int) (tag >> 32));
  }

  private void startReply(int entry, long inbox) {
    begin(entry, numberAtSite(inbox));
  }

  /** Names the inbox's site first, unless it is the last one's. */
  private int numberAtSite(long inbox) {
    long site = inbox & ~ReturnAddress.MAX_INBOX;
    if (site != lastSite) {
      lastSite = site;
      begin(SITE, 0).putLong(site);
    }
    return (int) (inbox - site);
  }

  private void begin(int entry, CallHeader header) {
    int number = numberOf(header);
    begin(entry, number);
    if (number == headers.size()) {
      define(header);
    }
  }

  private ByteWriter begin(int entry, int subject) {
    return out.putVarint((long) subject << ENTRY_BITS | entry);
  }

  private void reserve(int rowBytes) {
    long needed = (long) out.size() + ENTRY_BYTES + rowBytes;
    if (needed > reservedFor) {
      long more = Math.max(needed - reservedFor, reservedFor / 2);
      memory.reserve(COPIES * more);
      reservedFor += more;
    }
  }
}
