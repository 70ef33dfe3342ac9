package org.peerlog.peer.disclosure;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * A run of disclosures in the form that they have on disk: about 15 bytes each, since a name is
 * spelled out only the first time that a block uses it. Not thread-safe.
 *
 * <p>The header holds a format, the body's length, the number of lines, the start time and a
 * checksum of all the rest. After its lines, the body has the place and the count of each entry
 * with confirmations. A release that knows none reads the lines and stops.
 */
final class DisclosureBlock {
  static final int HEADER_BYTES = 1 + 4 + 4 + 8 + 4;
  private static final int CHECKSUM_AT = HEADER_BYTES - 4;
  private static final byte FORMAT = 3;

  /** Its entries have no caller. Neither they nor those of format 2 have a version. */
  private static final byte OLDEST_FORMAT = 1;

  private final long startMillis;
  private final ByteWriter body = new ByteWriter(256);

  private final ByteWriter confirmations = new ByteWriter(0);

  /** This kind of map stays fast if a member chooses askers' names that collide. */
  private final Map<Object, Integer> names = new HashMap<>();

  private int lines;

  DisclosureBlock(long startMillis) {
    this.startMillis = startMillis;
  }

  void add(Disclosures.Disclosure disclosure, long nowMillis) {
    begin(nowMillis, disclosure.query(), disclosure.version());
    putName(disclosure.caller().name());
    putName(disclosure.origin().name());
    putName(disclosure.asker());
    putName(disclosure.relation());
    body.putVarint(disclosure.bindings()).putVarint(disclosure.tuples());
    noteConfirmed(disclosure.confirmed());
  }

  void add(Disclosed.Entry entry) {
    begin(entry.timeMillis(), entry.query(), entry.version());
    List.of(entry.caller(), entry.origin(), entry.asker(), entry.relation()).forEach(this::putName);
    body.putVarint(entry.bindings()).putVarint(entry.tuples());
    noteConfirmed(entry.confirmed());
  }

  private void noteConfirmed(long count) {
    if (count > 0) {
      confirmations.putVarint(lines - 1).putVarint(count);
    }
  }

  private void begin(long timeMillis, long query, long version) {
    // The time is stored plus one, since zero marks a gap.
    body.putVarint(Math.max(0, timeMillis - startMillis) + 1).putLong(query).putVarint(version);
    lines++;
  }

  void addGap(long entries) {
    body.putVarint(0).putVarint(entries);
    lines++;
  }

  int bytes() {
    return body.size() + confirmations.size();
  }

  ByteBuffer seal() {
    var block = ByteBuffer.allocate(HEADER_BYTES + bytes());
    block.put(FORMAT).putInt(bytes()).putInt(lines).putLong(startMillis).putInt(0);
    block.put(body.array(), 0, body.size()).put(confirmations.array(), 0, confirmations.size());
    return block.putInt(CHECKSUM_AT, checksum(block.array(), 0, bytes())).flip();
  }

  private void putName(Object name) {
    int known = names.getOrDefault(name, 0);
    body.putVarint(known);
    if (known == 0) {
      names.put(name, names.size() + 1);
      body.putString(name.toString());
    }
  }

  /** A block within a file's bytes, not yet decoded. */
  record Stored(byte[] file, int at, int bodyBytes, int lines, long startMillis) {
    List<Disclosed> decode() {
      var in = new ByteReader(file, at + HEADER_BYTES, at + HEADER_BYTES + bodyBytes);
      var names = new ArrayList<String>();
      var decoded = new ArrayList<Disclosed>(lines);
      while (decoded.size() < lines) {
        long time = in.getVarint();
        decoded.add(
            time == 0
                ? new Disclosed.Gap(startMillis, in.getVarint())
                : new Disclosed.Entry(
                    startMillis + time - 1,
                    in.getLong(),
                    file[at] < FORMAT ? 0 : in.getVarint(),
                    file[at] == OLDEST_FORMAT ? "" : getName(in, names),
                    getName(in, names),
                    getName(in, names),
                    getName(in, names),
                    in.getVarint(),
                    in.getVarint(),
                    /* confirmed= */ 0));
      }
      while (in.remaining() > 0) {
        int place = in.getInt(lines - 1);
        decoded.set(place, ((Disclosed.Entry) decoded.get(place)).withConfirmed(in.getVarint()));
      }
      return decoded;
    }

    int end() {
      return at + HEADER_BYTES + bodyBytes;
    }
  }

  /** The blocks of a file, up to the first that is torn or damaged. */
  static List<Stored> scan(byte[] file) {
    var blocks = new ArrayList<Stored>();
    var in = ByteBuffer.wrap(file);
    while (in.remaining() >= HEADER_BYTES) {
      int at = in.position();
      byte format = in.get();
      var block = new Stored(file, at, in.getInt(), in.getInt(), in.getLong());
      int checksum = in.getInt();
      if (format < OLDEST_FORMAT
          || format > FORMAT
          || block.bodyBytes() < 0
          || block.bodyBytes() > in.remaining()
          || checksum != checksum(file, at, block.bodyBytes())) {
        break;
      }
      blocks.add(block);
      in.position(block.end());
    }
    return blocks;
  }

  private static String getName(ByteReader in, List<String> names) {
    int known = in.getInt(names.size());
    if (known != 0) {
      return names.get(known - 1);
    }
    names.add(in.getString());
    return names.getLast();
  }

  private static int checksum(byte[] bytes, int at, int bodyBytes) {
    var crc = new CRC32C();
    crc.update(bytes, at, CHECKSUM_AT);
    crc.update(bytes, at + HEADER_BYTES, bodyBytes);
    return (int) crc.getValue();
  }
}
