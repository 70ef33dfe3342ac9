package org.peerlog.datalog.engine.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.peerlog.datalog.engine.api.Load;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/** The bytes of the lists and the critical paths in frames. */
final class Fields {
  private Fields() {}

  static <T> List<T> list(ByteReader in, Supplier<T> item) {
    int count = in.getCount();
    if (count == 0) {
      return List.of();
    }
    List<T> items = new ArrayList<>(count);
    for (int left = count; left > 0; left--) {
      items.add(item.get());
    }
    return items;
  }

  static ByteWriter put(CriticalPath path, ByteWriter out) {
    return out.putVarint(path.hops())
        .putVarint(Math.min(Integer.MAX_VALUE, path.load().queuedMillis()))
        .putVarint(Math.min(Integer.MAX_VALUE, path.load().workedMillis()));
  }

  static CriticalPath criticalPath(ByteReader in) {
    return new CriticalPath(in.getInt(Integer.MAX_VALUE / 2), new Load(in.getInt(), in.getInt()));
  }
}
