package org.peerlog.supply.trace;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Pack;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.TraceRules;

/**
 * Takes the makers' records apart into a {@link LotGraph}, and knows which nodes have unknown
 * contents. A maker's rules may put any value in any column.
 *
 * <p>Invariant: a node's record is whole only if exactly one summary of it has come, with sound
 * packs, or with as many loose rows as it announces.
 */
final class Records {
  static final Value ANY_LOT = Value.of("*");

  private static final Row ENCODED_ANY_LOT = Row.of(ANY_LOT);
  private static final Row ON_THE_BILL = Row.of(Value.of(1));
  private static final Row BILL = Row.of(Value.of("bill"));
  private static final Row RAW = Row.of(Value.of("raw"));
  private static final Row BILL_AND_RAW = Row.of(Value.of("bill and raw"));
  private static final Row OUTDATED = Row.of(Value.of("outdated"));
  private static final Row NOT_UPGRADED = Row.of(Value.of(TraceRules.NOT_UPGRADED));
  private static final Row RETIRED = Row.of(Value.of("retired"));
  private static final int PACKS = 3;

  /** Why a part may contain something that the bills do not show. */
  enum Gap {
    UNREAD("its maker could not be read"),
    NOT_UPGRADED(TraceRules.MUST_UPGRADE),
    NO_BILL("no bill of materials, and not listed as raw"),
    OUTDATED("its bill has changed, and has not been loaded since"),
    LOOP("its bill leads only round a loop, and to nothing raw"),
    JOINED("bought from a member that its buyer lists in outside");

    final String words;

    Gap(String words) {
      this.words = words;
    }
  }

  private final LotGraph graph;
  private final int[] widths;
  private final ObjIntConsumer<Row> statements;
  private final BitSet summed = new BitSet();
  private final BitSet broken = new BitSet();
  private final BitSet retired = new BitSet();
  private final BitSet onBillAlone = new BitSet();

  /** By node: the loose rows that were announced, less those that have come. */
  private final Ints awaited;

  /** The nodes whose bases show each gap. */
  private final Map<Gap, BitSet> gaps = new EnumMap<>(Gap.class);

  private final ByteWriter scratch = new ByteWriter(64);
  private final ByteWriter unpacked = new ByteWriter(128);
  private final Row cell = new Row();
  private final Row pack = new Row();
  private final Row packed = new Row();
  private BitSet looping = new BitSet();

  /**
   * @param statements gets each row of the third pack, which has that width, and its node
   */
  Records(LotGraph graph, int width, ObjIntConsumer<Row> statements, MemoryAccount memory) {
    this.graph = graph;
    this.widths = new int[] {3, 6, width};
    this.statements = statements;
    awaited = new Ints(memory);
  }

  /**
   * @param row one of {@link TraceRules}, from its kind on
   */
  void add(int node, Row row) {
    int kind = row.leadingSmallNumber();
    if (kind > 0 && kind <= PACKS) {
      awaited.set(node, awaited.get(node) - 1);
      take(node, kind - 1, row.columns(1, widths[kind - 1]));
      return;
    }
    if (kind != 0 || summed.get(node)) {
      broken.set(node);
      return;
    }
    summed.set(node);
    cell.wrap(row).keepFirst(1);
    for (int place = 0; place < PACKS; place++) {
      if (!read(node, place, cell.nextIn(row, 1))) {
        broken.set(node);
      }
    }
    Row basis = cell.nextIn(row, 1);
    retired.set(node, basis.equals(RETIRED));
    onBillAlone.set(node, basis.equals(BILL));
    if (!basis.equals(BILL) && !basis.equals(RAW) && !basis.equals(BILL_AND_RAW)) {
      Gap gap =
          basis.equals(OUTDATED)
              ? Gap.OUTDATED
              : basis.equals(NOT_UPGRADED) ? Gap.NOT_UPGRADED : Gap.NO_BILL;
      gaps.computeIfAbsent(gap, _ -> new BitSet()).set(node);
    }
  }

  /** Only a text begins with another byte than 0. */
  private boolean read(int node, int place, Row value) {
    if (value.bytes()[value.from()] == 0) {
      if (value.reader().getValue() instanceof Int count && count.value() == (int) count.value()) {
        awaited.set(node, awaited.get(node) + (int) count.value());
        return true;
      }
      return false;
    }
    int length = value.reader().getInt() - 1;
    if (!Pack.unpack(pack.wrap(value.bytes(), value.to() - length, value.to()), unpacked)) {
      return false;
    }
    for (int at = pack.from(); at < pack.to(); at = packed.to()) {
      try {
        packed.wrap(pack.bytes(), at, pack.to()).keepFirst(widths[place]);
      } catch (MalformedException _) {
        return false;
      }
      take(node, place, packed);
    }
    return true;
  }

  private void take(int node, int place, Row row) {
    if (place == PACKS - 1) {
      statements.accept(row, node);
      return;
    }
    boolean isInput = place == 1;
    boolean isOnTheBill = !isInput || row.hasAt(5, ON_THE_BILL);
    scratch.clear();
    scratch.putRaw(row.columns(0, 1)).putRaw(row.columns(2, 1));
    int target =
        graph.number(scratch.putRaw(isInput ? row.columns(3, 1) : ENCODED_ANY_LOT).asRow());
    scratch.clear();
    scratch.putRaw(row.columns(1, 1)).putRaw(isInput ? row.columns(4, 1) : ENCODED_ANY_LOT);
    graph.link(node, target, scratch.asRow(), isOnTheBill);
  }

  /** Call it once all rows have come. A bill that has a gap is a finding itself, and so an end. */
  void conclude() {
    looping = graph.looping(node -> !onBillAlone.get(node) || !isWhole(node));
  }

  /** Whether it has no bill now, but its contents were known when it left its maker's own bills. */
  boolean isRetired(int node) {
    return retired.get(node);
  }

  boolean isWhole(int node) {
    return summed.get(node) && !broken.get(node) && awaited.get(node) == 0;
  }

  @Nullable Gap gapOf(int node) {
    if (!isWhole(node)) {
      return Gap.UNREAD;
    }
    for (Map.Entry<Gap, BitSet> shown : gaps.entrySet()) {
      if (shown.getValue().get(node)) {
        return shown.getKey();
      }
    }
    if (onBillAlone.get(node) && !graph.hasLines(node)) {
      return Gap.NO_BILL;
    }
    return looping.get(node) ? Gap.LOOP : null;
  }
}
