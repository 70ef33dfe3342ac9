package org.peerlog.datalog.engine.wire;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;

/** Decodes one batch that a {@link BatchWriter} encoded. The bytes may be hostile. */
public final class BatchReader {
  private final ByteReader in;
  private final CallHeaders interned;
  private final List<CallHeader> headers = new ArrayList<>(2);
  private final Row row = new Row();
  private final Row consultedGoal = new Row();
  private long site;
  private long consultingSite;
  private long lastTag;
  private long lastDigest;

  public BatchReader(byte[] batch, CallHeaders interned) {
    this.in = new ByteReader(batch);
    this.interned = interned;
  }

  /**
   * Gives each entry to the receiver. A call's row has been checked against its header; an answer's
   * is for the receiver to check.
   *
   * @throws MalformedException perhaps after some entries were given
   */
  public static void read(byte[] batch, CallHeaders interned, Batch receiver) {
    new BatchReader(batch, interned).readSome(receiver, Integer.MAX_VALUE);
  }

  /** As {@link #read}, for at most so many more entries. Returns whether all have been read. */
  public boolean readSome(Batch receiver, int entries) {
    for (int left = entries; left > 0 && in.remaining() > 0; left--) {
      int start = in.getInt();
      int subject = start >> BatchWriter.ENTRY_BITS;
      switch (start & ((1 << BatchWriter.ENTRY_BITS) - 1)) {
        case BatchWriter.CALL -> {
          CallHeader header = header(subject);
          receiver.call(header, in.getInt(), in.getInt(), tag(), row(header));
        }
        case BatchWriter.ANSWER -> receiver.answer(site + subject, tag(), in.getRow(row));
        case BatchWriter.CONTINUED ->
            receiver.continued(site + subject, tag(), digest(), in.getRow(row));
        case BatchWriter.EDGE -> receiver.edge(site + subject, tag(), tag());
        case BatchWriter.COMPLETE -> receiver.complete(site + subject, tag());
        case BatchWriter.HINT -> receiver.hint(header(subject), tag(), in.getRow(row));
        case BatchWriter.START ->
            receiver.start(header(subject), tag(), SubgoalId.readFrom(in), in.getLong());
        case BatchWriter.SITE -> readBetweenSites(subject, receiver);
        default -> throw new MalformedException("an unknown kind of entry");
      }
    }
    return in.remaining() == 0;
  }

  private void readBetweenSites(int subject, Batch receiver) {
    switch (subject) {
      case 0 -> site = in.getLong();
      case BatchWriter.CONSULTING_SITE -> consultingSite = in.getLong();
      case BatchWriter.CONSULT -> {
        int number = in.getInt();
        Row goal = in.getRow(row).length() == 0 ? consultedGoal : consultedGoal.wrap(row);
        receiver.consult(consultingSite, number, goal, in.getInt(), in.getInt(), in.getRow(row));
      }
      case BatchWriter.CONSULTED -> receiver.consulted(consultingSite, in.getInt(), in.getRow(row));
      case BatchWriter.DECLINED -> receiver.consulted(consultingSite, in.getInt(), null);
      case BatchWriter.VOUCHED -> receiver.vouched(in.getInt(), in.getInt(), in.getRow(row));
      case BatchWriter.FAILED -> receiver.failed(site + in.getInt(), tag());
      default -> receiver.inquiry(Inquiry.readFrom(subject, in));
    }
  }

  private CallHeader header(int number) {
    if (number > headers.size()) {
      throw new MalformedException("a binding without a header");
    }
    if (number == headers.size()) {
      CallHeader.Kind kind = BatchWriter.KINDS.get(in.getInt(BatchWriter.KINDS.size() - 1));
      Row goal = in.getRow(new Row());
      Row address = in.getRow(row);
      boolean repeats = address.length() == 0 && number > 0;
      headers.add(interned.read(kind, goal, repeats ? headers.getLast().encodedAddress : address));
    }
    return headers.get(number);
  }

  private long tag() {
    long low = in.getVarint();
    if (low != 0) {
      lastTag = (long) in.getFixedInt() << 32 | (low - 1);
    }
    return lastTag;
  }

  private long digest() {
    if (in.getInt(1) == 1) {
      lastDigest = in.getLong();
    }
    return lastDigest;
  }

  private Row row(CallHeader header) {
    in.getRow(row).checkWidth(header.rowWidth());
    if (!SizeLimits.fits(row)) {
      throw new MalformedException(SizeLimits.LONG_ROW);
    }
    return row;
  }
}
