package org.peerlog.datalog.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.SealedConsults;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/** The records of a visit's reply, as objects that a test can look at and alter. */
public final class RecordEntries {
  /**
   * @param peer with its mark, if it has one
   */
  public record Call(int peer, Row binding) {
    public int callee() {
      return peer & ~RecordEntry.UNCALLED;
    }
  }

  public record Entry(int flags, int place, Row answers, List<Call> calls) {
    @Override
    public String toString() {
      return "#%d flags %d, %d bytes of answers, %s"
          .formatted(place, flags, answers.length(), calls);
    }
  }

  private RecordEntries() {}

  public static List<Entry> read(Row records) {
    List<Entry> entries = new ArrayList<>();
    int place = -1;
    for (ByteReader in = records.reader(); in.remaining() > 0; ) {
      int flags = in.getByte();
      place += 1 + in.getInt();
      ByteReader record = in.getRow(new Row()).reader();
      Row answers = record.remaining() == 0 ? Row.EMPTY : record.getRow(new Row());
      List<Call> calls = new ArrayList<>();
      while (record.remaining() > 0) {
        calls.add(new Call(record.getInt(), record.getRow(new Row())));
      }
      entries.add(new Entry(flags, place, answers, calls));
    }
    return entries;
  }

  public static Row write(List<Entry> entries) {
    var out = new ByteWriter(64);
    int place = -1;
    for (Entry entry : entries) {
      var record = new ByteWriter(64).putRow(entry.answers);
      entry.calls.forEach(call -> record.putVarint(call.peer).putRow(call.binding));
      RecordEntry.begin(out, entry.flags, entry.place - place - 1).putRow(record.asRow());
      place = entry.place;
    }
    return out.asRow();
  }

  /** Edits the records of each reply that is about this peer. */
  static UnaryOperator<Message> editing(int peer, UnaryOperator<List<Entry>> edit) {
    return message ->
        message instanceof VisitReply reply
                && reply.peers().stream().anyMatch(each -> each.peer() == peer)
            ? with(reply, write(edit.apply(read(reply.records()))), reply.paths())
            : message;
  }

  public static VisitReply with(VisitReply like, Row records, VisitReply.Paths paths) {
    return with(like, records, paths, like.consults());
  }

  static VisitReply with(VisitReply like, SealedConsults.InReply consults) {
    return with(like, like.records(), like.paths(), consults);
  }

  private static VisitReply with(
      VisitReply like, Row records, VisitReply.Paths paths, SealedConsults.InReply consults) {
    return new VisitReply(
        like.query(),
        like.attempt(),
        like.visit(),
        like.criticalPath(),
        like.credit(),
        like.peers(),
        like.failures(),
        like.messages(),
        records,
        paths,
        like.confirmations(),
        consults,
        VisitReply.NO_HEIGHTS);
  }
}
