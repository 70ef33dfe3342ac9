package org.peerlog.datalog.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/** The entries of visits and their replies, as objects that a test can look at and alter. */
public final class WalkEntries {
  public record Entry(int flags, int peer, Row binding, Row answers) {
    public boolean has(int flag) {
      return (flags & flag) != 0;
    }

    /** The same subgoal, with other flags and answers. */
    public Entry with(int otherFlags, Row... otherAnswers) {
      var out = new ByteWriter(32);
      Arrays.stream(otherAnswers).forEach(out::putRow);
      return new Entry(otherFlags, peer, binding, out.asRow());
    }
  }

  private WalkEntries() {}

  public static List<Entry> read(byte[] bytes) {
    return read(new Row(bytes, 0, bytes.length));
  }

  public static List<Entry> read(Row run) {
    List<Entry> entries = new ArrayList<>();
    for (var in = run.reader(); in.remaining() > 0; ) {
      int flags = in.getByte();
      entries.add(
          new Entry(
              flags,
              in.getInt(),
              in.getRow(new Row()),
              (flags & WalkEntry.ANSWERED) == 0 ? Row.EMPTY : in.getRow(new Row())));
    }
    return entries;
  }

  public static byte[] write(List<Entry> entries) {
    var out = new ByteWriter(64);
    for (Entry entry : entries) {
      WalkEntry.write(out, entry.flags, entry.peer, entry.binding);
      if (entry.has(WalkEntry.ANSWERED)) {
        out.putRow(entry.answers);
      }
    }
    return out.toArray();
  }
}
