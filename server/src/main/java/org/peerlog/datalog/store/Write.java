package org.peerlog.datalog.store;

import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** One change that an owner asks for. Each becomes one version, or is refused whole. */
public sealed interface Write {
  /**
   * The heaviest write, by {@link #bytesToSave(long, long, int)}. It is a constant, since a replica
   * must apply whatever its primary has logged, whatever the heap of each.
   */
  long MOST_BYTES_TO_SAVE = 512L << 20;

  /**
   * About the most memory that saving some rows of one relation takes, at either copy. Each index
   * makes an entry for each row, and the write batch and the log hold several copies of their
   * bytes.
   */
  static long bytesToSave(long rows, long valueBytes, int indexes) {
    return indexes * 110L * rows + (indexes + 1) * 4L * valueBytes;
  }

  /** The only version on top of which it may apply, if there is such a condition. */
  OptionalLong ifVersion();

  /**
   * The version that a write was worked out from, and judged at. The write is refused with a {@link
   * StaleException} if the rules, or a relation that was read, may have been written since.
   *
   * @param earlier that of the work which it took over from another attempt, and must hold too
   */
  record Basis(
      long version,
      long epoch,
      @Nullable Program rules,
      Set<String> relationsRead,
      @Nullable Basis earlier) {
    /** For a write that follows the one which was saved on this basis, as that version. */
    public Basis heldUntil(long saved) {
      Set<String> read = new HashSet<>();
      for (Basis each = this; each != null; each = each.earlier) {
        read.addAll(each.relationsRead);
      }
      return new Basis(saved, epoch, rules, read, null);
    }
  }

  /** May refuse a change of rules, by throwing an {@code InvalidException}. */
  interface Guard {
    Guard OFF = (_, _, _) -> {};

    void check(Program installed, Program next, BooleanSupplier hasFacts);
  }

  /**
   * Replaces the whole program.
   *
   * @param afresh whether a peer that has lost both its disks is to go on with no facts
   */
  record Rules(
      String source, OptionalLong ifVersion, boolean afresh, Guard guard, @Nullable Basis basis)
      implements Write {
    public Rules {
      if (afresh && ifVersion.isPresent()) {
        throw new IllegalArgumentException("a peer that begins afresh has no version to match");
      }
    }

    public Rules(String source, OptionalLong ifVersion, boolean afresh, Guard guard) {
      this(source, ifVersion, afresh, guard, null);
    }

    public Rules(String source, OptionalLong ifVersion, boolean afresh) {
      this(source, ifVersion, afresh, Guard.OFF);
    }

    public Rules(String source, OptionalLong ifVersion) {
      this(source, ifVersion, false);
    }

    public Rules(String source) {
      this(source, OptionalLong.empty());
    }

    public Rules basedOn(Basis judgedAt) {
      return new Rules(source, ifVersion, afresh, guard, judgedAt);
    }

    public static Rules afresh(String source) {
      return new Rules(source, OptionalLong.empty(), true);
    }
  }

  /**
   * What a load changes.
   *
   * @param readAs each relation that was compared, and its declaration then
   * @param entry the payload of its {@link Entry}
   * @param parts those of the {@link Part parts} that go before the entry; none unless it is large.
   *     {@code hasNext} never reads the disk, and {@code next} may throw an {@link
   *     java.io.UncheckedIOException}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Difference(
      Basis basis,
      Map<String, Declaration> readAs,
      OptionalLong ifVersion,
      byte[] entry,
      Iterator<byte[]> parts)
      implements Write {
    /** One that has read only the relations that it writes, and holds under any rules. */
    public Difference(
        long version,
        long epoch,
        Map<String, Declaration> readAs,
        OptionalLong ifVersion,
        byte[] entry,
        Iterator<byte[]> parts) {
      this(new Basis(version, epoch, null, readAs.keySet(), null), readAs, ifVersion, entry, parts);
    }
  }

  /**
   * Rows by relation. Removals come first.
   *
   * @param ifRules under any others it is refused with a {@link StaleException}; null for any
   */
  record Facts(
      Map<String, List<Value[]>> remove,
      Map<String, List<Value[]>> add,
      OptionalLong ifVersion,
      @Nullable Program ifRules)
      implements Write {
    public Facts(
        Map<String, List<Value[]>> remove, Map<String, List<Value[]>> add, OptionalLong ifVersion) {
      this(remove, add, ifVersion, null);
    }

    /** See {@link Write#bytesToSave(long, long, int)}. */
    public long bytesToSave(Program program) {
      return bytesToSave(remove, program) + bytesToSave(add, program);
    }

    private static long bytesToSave(Map<String, List<Value[]>> relations, Program program) {
      long total = 0;
      for (Map.Entry<String, List<Value[]>> each : relations.entrySet()) {
        Relation relation = program.relation(each.getKey());
        Declaration declaration = relation == null ? null : relation.declaration();
        long bytes = 0;
        for (Value[] row : each.getValue()) {
          for (Value value : declaration == null ? row : declaration.withDefaults(row)) {
            bytes += value instanceof Text text ? 1 + text.utf8().length : Long.BYTES;
          }
        }
        int indexes = declaration == null ? 0 : declaration.indexes().size();
        total += Write.bytesToSave(each.getValue().size(), bytes, indexes);
      }
      return total;
    }
  }
}
