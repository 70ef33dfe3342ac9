package org.peerlog.supply.feed.csv;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.Spelling;

/**
 * The mapping file's two tables. {@code vendors} gives the supplier's name for a vendor number.
 * {@code parts} gives who makes one of the buyer's parts, and under which number.
 */
final class CrossReference {
  static final String VENDORS = "vendors";
  static final String PARTS = "parts";
  static final Value BLANK = Value.of("");

  static final List<Column> VENDOR_COLUMNS =
      List.of(new Column("vendor", Type.TEXT), new Column("supplier", Type.TEXT));
  static final List<Column> PART_COLUMNS =
      List.of(
          new Column("part", Type.TEXT),
          new Column("supplier", Type.TEXT, BLANK),
          new Column("maker_part", Type.TEXT, BLANK));

  private static final int ENTRY_BYTES = 448;
  static final Value SELF = Value.of("self");

  private final Value self;
  private final Set<Value> members;
  private final Map<Value, Value> vendors = new HashMap<>();
  private final Map<Value, List<Source>> parts = new HashMap<>();

  /** The keys of each table, by their skeletons. */
  private final Map<String, Value> vendorSpellings = new HashMap<>();

  private final Map<String, Value> partSpellings = new HashMap<>();

  /** How many of the buyer's numbers have each maker's number. */
  private final Map<Value, Integer> aliases = new HashMap<>();

  /**
   * The buyer's numbers that a purchase from a non-member has lost, and that a bill or revocation
   * has kept.
   */
  private final Set<Value> renamed = new HashSet<>();

  private final Set<Value> unrenamed = new HashSet<>();

  private final Set<Value> withAlternatives = new LinkedHashSet<>();

  private boolean hasTableOfParts;

  /** The supplier is blank if the entry is for any. */
  record Source(Value supplier, Value number) {}

  CrossReference(Value self, Set<Value> members) {
    this.self = self;
    this.members = members;
  }

  /** Takes a row of a table. The vendors must come first. */
  void add(String table, Value[] row) {
    if (row[0].equals(BLANK) || (table.equals(VENDORS) && row[1].equals(BLANK))) {
      throw new BadFieldException("a field is blank; fill it in, or delete the line");
    }
    Fuel.spend(0, ENTRY_BYTES + 3L * SizeLimits.textBytes(row, row.length));
    (table.equals(VENDORS) ? vendorSpellings : partSpellings)
        .put(Spelling.skeleton(row[0].toString()), row[0]);
    if (table.equals(VENDORS)) {
      refuseSecond(row[0], vendors.putIfAbsent(row[0], row[1]), row[1]);
      return;
    }
    var source = new Source(supplier(row[1]), row[2].equals(BLANK) ? row[0] : row[2]);
    List<Source> sources = parts.computeIfAbsent(row[0], _ -> new ArrayList<>(1));
    Fuel.spend(sources.size(), 0);
    if (sources.contains(source)) {
      return;
    }
    // Only a member answers for its numbers. Any other has its bill and certificates under one.
    if (!isAnotherMember(source.supplier)
        && sources.stream().anyMatch(other -> other.supplier.equals(source.supplier))) {
      throw severalSources(row[0], Stream.concat(sources.stream(), Stream.of(source)).toList());
    }
    if (sources.stream().noneMatch(other -> other.number.equals(source.number))) {
      aliases.merge(source.number, 1, Integer::sum);
    }
    sources.add(source);
  }

  /** Call it before a table's rows, of which there may be none. */
  void begin(String table) {
    hasTableOfParts |= table.equals(PARTS);
  }

  boolean hasTableOfParts() {
    return hasTableOfParts;
  }

  boolean hasParts() {
    return !parts.isEmpty();
  }

  boolean isMember(Value supplier) {
    return members.contains(supplier);
  }

  boolean isAnotherMember(Value supplier) {
    return !supplier.equals(self) && members.contains(supplier);
  }

  /** Whether several of the buyer's numbers have this one at their makers. */
  boolean hasAliases(Value number) {
    return aliases.getOrDefault(number, 0) > 1;
  }

  /** The name for a vendor number. What the table lacks is taken for a name. */
  Value supplier(Value vendor) {
    Value name = vendors.isEmpty() ? vendor : vendors.get(vendor);
    if (name == null) {
      if (nearKey(vendorSpellings, vendor) instanceof Value key
          && !vendor.equals(vendors.get(key))
          && !members.contains(vendor)) {
        throw nearMiss(VENDORS, vendor, key);
      }
      name = vendor;
    }
    return name.equals(SELF) ? self : name;
  }

  /** Who supplies a part whose line does not say; null if the table does not either. */
  @Nullable Value supplierOf(Value part) {
    List<Source> listed = listed(null, part);
    if (listed.size() > 1) {
      throw severalSources(part, listed);
    }
    return listed.isEmpty() ? null : listed.getFirst().supplier;
  }

  /**
   * The members' parts of which any may fill a line of a bill, if there are several, and no others.
   *
   * @param vendor null if the line names none
   */
  List<Source> alternatives(@Nullable Value vendor, Value part) {
    List<Source> listed =
        hasParts() ? listed(vendor == null ? null : supplier(vendor), part) : List.of();
    if (listed.size() < 2 || !listed.stream().allMatch(each -> isAnotherMember(each.supplier))) {
      return List.of();
    }
    withAlternatives.add(part);
    return listed;
  }

  /** The buyer's numbers for which {@link #alternatives} has given several. */
  List<String> numbersWithAlternatives() {
    return withAlternatives.stream().map(Value::toString).toList();
  }

  /** A part's sources at one supplier, or with null, at any that the table names. */
  private List<Source> listed(@Nullable Value supplier, Value part) {
    List<Source> sources = sources(part);
    Fuel.spend(sources.size(), 0);
    return sources.stream()
        .filter(
            each ->
                supplier == null ? !each.supplier.equals(BLANK) : each.supplier.equals(supplier))
        .toList();
  }

  private static BadFieldException severalSources(Value part, List<Source> sources) {
    return new BadFieldException(
        ("the table of parts has several for %s: %s. Audits must reach each that may be fitted, so"
                + " give each a line of its own, with its supplier and its maker's number")
            .formatted(
                part,
                sources.stream()
                    .map(
                        each ->
                            each.number
                                + (each.supplier.equals(BLANK) ? "" : " from " + each.supplier))
                    .collect(joining(", "))));
  }

  /** A part's number at its supplier. */
  Value numberAt(Value supplier, Value part) {
    Value number = lookUp(supplier, part);
    if (!number.equals(part) && !members.contains(supplier)) {
      renamed.add(part);
      refuseTwoNames(part);
    }
    return number;
  }

  /** As {@link #numberAt}, where our own name may stand for the non-member that we buy it from. */
  Value numberAtMakerOrBuyer(Value name, Value part) {
    return name.equals(self) ? ownNumberOrAtSelf(part) : numberAt(name, part);
  }

  private Value ownNumberOrAtSelf(Value part) {
    return listed(self, part).isEmpty() ? ownNumber(part) : numberAt(self, part);
  }

  /**
   * Notes the number under which a part's bill or revocation is stored, which must be that of its
   * uses.
   */
  void storedUnder(Value part, Value number) {
    if (number.equals(part)
        && parts.containsKey(part)
        && sources(part).stream().noneMatch(source -> source.supplier.equals(self))) {
      unrenamed.add(part);
      refuseTwoNames(part);
    }
  }

  /** Whether the table says that we make a part under this very number. */
  boolean isOwnMake(Value part) {
    return parts.getOrDefault(part, List.of()).contains(new Source(self, part));
  }

  /** The numbers that the table gives a part, if it is stored under none of them. */
  Stream<Value> otherNumbers(Value part, Value stored) {
    return stored.equals(part)
        ? parts.getOrDefault(part, List.of()).stream().map(Source::number).filter(not(part::equals))
        : Stream.empty();
  }

  private void refuseTwoNames(Value part) {
    if (renamed.contains(part) && unrenamed.contains(part)) {
      throw new BadFieldException(
          ("the table of parts renames %s where you buy it from a non-member, but not in its own"
                  + " bill or revocation; name its one supplier in that table, or take it out")
              .formatted(part));
    }
  }

  private Value lookUp(Value supplier, Value part) {
    if (!hasParts()) {
      return part;
    }
    List<Source> own = listed(supplier, part);
    List<Source> found = own.isEmpty() && !supplier.equals(self) ? listed(BLANK, part) : own;
    if (found.size() > 1) {
      throw severalSources(part, found);
    }
    return found.isEmpty() ? part : found.getFirst().number;
  }

  /** A part's number as an assembly, where no supplier is named. */
  Value number(Value part) {
    List<Source> sources = sources(part);
    return sources.size() == 1 && !sources.getFirst().supplier.equals(BLANK)
        ? sources.getFirst().number
        : part;
  }

  /** A part's number in a list of ours. Another member's number might be one of our parts too. */
  Value ownNumber(Value part) {
    List<Source> sources = sources(part);
    return sources.isEmpty() || isAnotherMember(sources.getFirst().supplier) ? part : number(part);
  }

  private List<Source> sources(Value part) {
    List<Source> sources = parts.isEmpty() ? List.of() : parts.get(part);
    if (sources == null
        && !aliases.containsKey(part)
        && nearKey(partSpellings, part) instanceof Value key) {
      throw nearMiss(PARTS, part, key);
    }
    return sources == null ? List.of() : sources;
  }

  private static @Nullable Value nearKey(Map<String, Value> spellings, Value name) {
    Value key = spellings.get(Spelling.skeleton(name.toString()));
    return key == null || Spelling.differInZerosBothWays(key.toString(), name.toString())
        ? null
        : key;
  }

  private static BadFieldException nearMiss(String table, Value name, Value key) {
    return new BadFieldException(
        "the table of %s lacks \"%s\", but has \"%s\"; spell them alike, or give each a line in that table"
            .formatted(table, name, key));
  }

  private static void refuseSecond(Value key, @Nullable Value first, Value second) {
    if (first != null && !first.equals(second)) {
      throw new BadFieldException(
          "%s is %s here, but %s on an earlier line; a vendor number has one name"
              .formatted(key, second, first));
    }
  }
}
