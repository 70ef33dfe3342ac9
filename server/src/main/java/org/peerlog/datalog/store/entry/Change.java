package org.peerlog.datalog.store.entry;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.SizeLimits;

/** What a log entry does: a write that has passed its checks. */
public sealed interface Change {
  int FACTS = 2;
  int RULES = 3;
  int PARTS = 4;
  int TRIAL = 5;

  record Rules(Program program) implements Change {}

  /** The facts that went before it as {@link org.peerlog.datalog.store.Part parts} now count. */
  record Parts() implements Change {}

  /** Only a part may be this. It changes nothing, and fails unless the disk has so much room. */
  record Trial(int diskBytes) implements Change {}

  /** Removals come before additions. */
  record Facts(List<FactRows> parts) implements Change {
    /** See {@link org.peerlog.datalog.store.Write#bytesToSave(long, long, int)}. */
    public long bytesToSave(Program program) {
      long bytes = 0;
      for (FactRows part : parts) {
        var declaration = requireNonNull(FactRows.declaration(program, part.relation()));
        bytes += part.bytesToSave(declaration.indexes().size());
      }
      return bytes;
    }

    /** Decoding checks none of this, since a primary may write what it likes. */
    public boolean isWellFormed(Program program) {
      Set<String> addedTo = new HashSet<>();
      for (FactRows part : parts) {
        if (part.added()) {
          addedTo.add(part.relation());
        } else if (addedTo.contains(part.relation())) {
          return false;
        }
      }
      return bytesToSave(program) <= Write.MOST_BYTES_TO_SAVE
          && parts.stream().allMatch(FactRows::isCanonical);
    }
  }

  default byte[] encode() {
    return switch (this) {
      case Rules(var program) ->
          new ByteWriter(64).putByte(RULES).putString(program.source()).toArray();
      case Parts _ -> new byte[] {PARTS};
      case Trial(int diskBytes) -> new ByteWriter(8).putByte(TRIAL).putVarint(diskBytes).toArray();
      case Facts(var parts) -> {
        int bytes = 0;
        for (FactRows part : parts) {
          bytes += 64 + part.bytes();
        }
        var out = new ByteWriter(bytes);
        out.putByte(FACTS).putVarint(parts.size());
        parts.forEach(part -> part.encode(out));
        yield out.toArray();
      }
    };
  }

  /**
   * @param program the rules that the change comes after
   * @throws MalformedException unless the payload is a change that fits them
   */
  static Change decode(byte[] payload, Program program) {
    var in = new ByteReader(payload);
    Change change =
        switch (in.getByte()) {
          case RULES -> decodeRules(in);
          case PARTS -> new Parts();
          case TRIAL -> new Trial(in.getInt());
          case FACTS -> decodeFacts(payload, in, program);
          default -> throw new MalformedException("a log entry is of no known kind");
        };
    if (in.remaining() > 0) {
      throw new MalformedException("a log entry goes on after its end");
    }
    return change;
  }

  private static Rules decodeRules(ByteReader in) {
    try {
      return new Rules(Programs.parse(in.getString(SizeLimits.SOURCE_BYTES)));
    } catch (InvalidException e) {
      throw new MalformedException("a log entry has bad rules: " + e.getMessage());
    }
  }

  private static Facts decodeFacts(byte[] payload, ByteReader in, Program program) {
    List<FactRows> parts = new ArrayList<>();
    // A write names a relation at most twice: to remove facts, and to add some.
    for (int left = in.getInt(2 * program.relations().size()); left > 0; left--) {
      parts.add(FactRows.decode(payload, in, program));
    }
    return new Facts(parts);
  }
}
