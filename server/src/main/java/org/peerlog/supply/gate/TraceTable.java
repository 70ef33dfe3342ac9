package org.peerlog.supply.gate;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.client.Check;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.TraceRules;

/** The tables of recalls and screening, and what their columns hold. */
enum TraceTable {
  LOT_INPUT(StandardTables.LOT_INPUT, "the input of", 0, -1, List.of(1, 4), Check.ASSEMBLIES),
  SHIPMENT(StandardTables.SHIPMENT, "the shipment of", 0, -1, List.of(1), Check.ASSEMBLIES),
  NOTICE(StandardTables.NOTICE, "the notice for", 1, 2, List.of(3), Check.REVOCATIONS),
  DECLARATION(StandardTables.DECLARATION, "the declaration for", 0, 1, List.of(2, 3), Check.NAMES),
  RESTRICTED(StandardTables.RESTRICTED, "", -1, -1, List.of(0, 1), Check.NAMES);

  /** Any lot, or in a declaration, any part. */
  static final Value ANY = Value.of("*");

  final String relation;

  /** For messages. A part follows. */
  final String rowAbout;

  /** The columns of the part that a row is about, and of its maker; -1 for none. */
  final int part;

  final int maker;

  /** The columns of lots, topics and values, which are compared by {@link #keyOf}. */
  @SuppressWarnings("ImmutableEnumChecker") // It is from List.of.
  final List<Integer> folded;

  /** The name by which a client may skip the check of a row's part. */
  final Check check;

  TraceTable(
      String relation, String rowAbout, int part, int maker, List<Integer> folded, Check check) {
    this.relation = relation;
    this.rowAbout = rowAbout;
    this.part = part;
    this.maker = maker;
    this.folded = folded;
    this.check = check;
  }

  /**
   * True however a member has edited them. Under earlier rules, a relation with such a name is the
   * member's own, and is left alone.
   */
  static boolean areStandardIn(Program rules) {
    return TraceRules.areIn(rules)
        || Stream.of("own_lot", "own_notice", "restricts")
            .anyMatch(name -> rules.relation(name) != null);
  }

  Stream<GateCheck> checks() {
    return Stream.concat(
        Stream.of(new TraceRowCheck(this), new FoldedNameCheck(this), new DroppedRowCheck(this)),
        part < 0 ? Stream.empty() : Stream.of(new UnreadRowCheck(this)));
  }

  static Value keyOf(Value name) {
    return name instanceof Text text ? Folding.keyOf(text) : name;
  }

  /** Two rows that are alike here are so to the forms of every release, 0.4.0 included. */
  Value[] fold(Value[] row) {
    Value[] keys = Arrays.copyOf(row, row.length);
    folded.stream()
        .filter(i -> i < row.length && row[i] instanceof Text)
        .forEach(i -> keys[i] = TraceRules.keyOf(row[i]));
    return keys;
  }
}
