package org.peerlog.peer.store.rocks;

import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.facts.Events;

/** A checkpoint's {@link Records}, made by hand. */
final class Forgery {
  final ByteWriter out = new ByteWriter(256);
  private byte[] lastKey = {};

  Forgery(long lastVersion) {
    out.putBytes(new Progress(lastVersion, 0, 1, 1, 0, 0).encode());
  }

  Forgery key(byte[] key) {
    Records.putKey(out, lastKey, key);
    lastKey = key;
    return this;
  }

  Forgery record(byte[] key, byte[] value) {
    key(key).out.putBytes(value);
    return this;
  }

  /** Its indexes get the ids from 1 on. */
  Forgery rules(long version, String source) {
    Schema schema = Schema.empty().followedBy(Program.parse(source), version);
    return record(MetadataKeys.SCHEMA.at(version), schema.encode());
  }

  Forgery event(int indexId, long version, Value[] fact) {
    byte[] prefix = Events.prefix(indexId, fact);
    var event = new ByteWriter(64).putRaw(prefix, 0, prefix.length);
    return key(event.putLong(Events.stamp(version, true)).toArray());
  }

  /** All that has been added since the last. */
  byte[] piece() {
    byte[] piece = out.toArray();
    out.clear();
    return piece;
  }
}
