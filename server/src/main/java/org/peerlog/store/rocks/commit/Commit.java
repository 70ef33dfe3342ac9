package org.peerlog.store.rocks.commit;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.store.Entry;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;

/**
 * One append of one store.
 *
 * @param store its folder, relative to the commit log's
 * @param lease the number of the {@link Lease} that it was written under
 */
record Commit(String store, long lease, List<Entry> entries) {
  static Commit decode(ByteReader in) {
    String store = in.getString();
    long lease = in.getLong();
    List<Entry> entries = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      entries.add(new Entry(in.getVarint(), in.getVarint(), in.getBytes()));
    }
    if (in.remaining() > 0) {
      entries.replaceAll(entry -> entry.withMac(in.getLong()));
    }
    return new Commit(store, lease, entries);
  }

  ByteWriter encode() {
    var out = new ByteWriter(256).putString(store).putLong(lease).putVarint(entries.size());
    for (Entry entry : entries) {
      out.putVarint(entry.version()).putVarint(entry.epoch()).putBytes(entry.payload());
    }
    entries.forEach(entry -> out.putLong(entry.mac()));
    return out;
  }

  long lastVersion() {
    return entries.getLast().version();
  }
}
