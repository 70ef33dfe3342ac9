package org.peerlog.supply.form;

import static java.util.stream.Collectors.joining;
import static org.peerlog.supply.form.Evidence.BLANK;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The origin's waivers that have not run out.
 *
 * <p>Invariant: none that a query gave counts unless they are exactly as many as the origin says.
 */
final class Waivers {
  static final int COLUMNS = 7;

  /** The standard rules of 0.3.0 give a waiver no product and no reasons. */
  static final int UNSCOPED_COLUMNS = 5;

  /** Numbers each part, maker and product. */
  private final RowSet scopes;

  private final RowGroups byScope;
  private final RowSet partNames;
  private final RowGroups productsByPart;
  private long size;
  private long count = -1;
  private int columns = COLUMNS;

  private LongConsumer onCount = _ -> {};

  /** Null unless they are read part by part. */
  private @Nullable Consumer<Value> reader;

  /**
   * @param reason in a person's words
   * @param product the only one in whose audit it counts, or blank
   * @param reasons the codes of all that it accepts, between spaces, or blank
   */
  record Waiver(
      Value part, Value maker, Value reason, Value by, Date until, Value product, Value reasons) {
    /**
     * Nobody can have meant a revocation or an unseen part without saying so. But no audit sees
     * inside a non-member's part, which has {@link Reason#UNKNOWN_CONTENTS} with no other doubt.
     */
    boolean accepts(Set<Reason> found) {
      String listed = reasons.toString().strip();
      if (listed.isEmpty()) {
        return found.stream().noneMatch(each -> each == Reason.REVOKED || each.isGapInBills());
      }
      List<String> codes = List.of(listed.split("\\s+"));
      return found.stream().map(Reason::code).allMatch(codes::contains);
    }

    String note() {
      String scope = product.equals(BLANK) ? "" : " for " + Outcome.shortened(product);
      return "waived by %.200s until %s%s: %.1000s".formatted(by, until, scope, reason);
    }
  }

  Waivers(MemoryAccount memory) {
    scopes = new RowSet(memory);
    byScope = new RowGroups(memory);
    partNames = new RowSet(memory);
    productsByPart = new RowGroups(memory);
  }

  /** How many columns the waivers have that these rules offer to auditors, or 0 for none. */
  static int columnsIn(Program program) {
    return program.relation("waived") instanceof Relation waived
            && (waived.arity() == COLUMNS || waived.arity() == UNSCOPED_COLUMNS)
            && !(waived.export() instanceof Export.Private)
        ? waived.arity()
        : 0;
  }

  /** A query that has no rule for them can have such a row only from a member that lies. */
  void addFromQuery(Row waiver) {
    if (reader == null) {
      add(waiver);
    }
  }

  /** Takes a part, a maker and a product, and then the reasons, the words, who and until when. */
  private void add(Row waiver) {
    byScope.add(RowSet.numberOf(scopes.add(0, waiver.columns(0, 3))), waiver.columns(3, 4));
    if (!waiver.columns(2, 1).equals(Row.of(BLANK))) {
      productsByPart.add(
          RowSet.numberOf(partNames.add(0, waiver.columns(0, 1))), waiver.columns(2, 1));
    }
    size++;
  }

  /** Takes how many waivers there are, and how many columns the origin's rules give them. */
  void setCount(Row row) {
    Value[] both = row.values(2);
    long claimed = both[0] instanceof Int number ? number.value() : 0;
    onCount.accept(claimed);
    count = count < 0 ? claimed : Math.min(count, claimed);
    columns = both[1].equals(Value.of(UNSCOPED_COLUMNS)) ? UNSCOPED_COLUMNS : COLUMNS;
  }

  /** In place of rows and a count from the query, if they are used. */
  void readFrom(StoredWaivers stored, Date today, MemoryAccount memory) {
    onCount = stored::noteCount;
    if (!stored.isUsed()) {
      return;
    }
    var read = new RowSet(memory);
    columns = stored.columns();
    reader =
        part -> {
          if (RowSet.isNew(read.add(0, Row.of(part)))) {
            stored.forEachOf(part, today, this::add);
          }
        };
  }

  private void read(Value part) {
    if (reader != null) {
      reader.accept(part);
    }
  }

  /** An origin whose rules have no waivers sends no count either. */
  boolean areKnown(boolean hasOriginAnswered) {
    return reader != null || size == count || (size == 0 && count < 0 && hasOriginAnswered);
  }

  boolean anyCounts() {
    return reader != null || (size > 0 && size == count);
  }

  /**
   * Those that count in an audit of the product. Each may name the part's buyer or the non-member.
   *
   * @param product blank for only those that count in every audit
   */
  Stream<Waiver> find(Value part, Value maker, @Nullable Value nonMember, Value product) {
    if (!anyCounts()) {
      return Stream.empty();
    }
    read(part);
    return Stream.of(maker, nonMember)
        .filter(Objects::nonNull)
        .flatMap(name -> Stream.of(BLANK, product).distinct().flatMap(in -> of(part, name, in)));
  }

  /** The products that are named by waivers of this number, whoever makes it. */
  List<Value> productsFor(Value part) {
    read(part);
    int group = partNames.size() == 0 ? -1 : partNames.find(0, Row.of(part));
    return group < 0
        ? List.of()
        : productsByPart.of(group).stream().map(row -> row.values(1)[0]).toList();
  }

  /** As a query states it. */
  String atom(Waiver of) {
    return Stream.of(of.part, of.maker, of.reason, of.by, of.until, of.product, of.reasons)
        .limit(columns)
        .map(QueryText::constant)
        .collect(joining(", ", "waived(", ")"));
  }

  private Stream<Waiver> of(Value part, Value maker, Value product) {
    int group = scopes.find(0, Row.of(part, maker, product));
    return group < 0
        ? Stream.empty()
        : byScope.of(group).stream()
            .map(row -> row.values(4))
            .filter(row -> row[3] instanceof Date)
            .map(row -> new Waiver(part, maker, row[1], row[2], (Date) row[3], product, row[0]));
  }
}
