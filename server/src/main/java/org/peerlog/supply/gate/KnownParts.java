package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.COMING_LINE;
import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;
import static org.peerlog.supply.gate.StandardTables.RAW;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;

/** Says by which way a recall or a screen could come to a part, under one name for its maker. */
record KnownParts(LoadRequest request, PeerState peer, LostLines lost) {
  /** A column whose values are parts that a walk may come to. */
  record Place(String relation, int column) {}

  /** Those that say what the peer makes and buys today. */
  static final List<Place> CURRENT_PLACES =
      List.of(
          new Place(BOM, 0),
          new Place(BOM, 1),
          new Place(PRODUCT, 0),
          new Place(PART, 0),
          new Place(RAW, 0),
          new Place(COMING_LINE, 0),
          new Place(COMING_LINE, 1));

  static final List<Place> PAST_PLACES = List.of(new Place(LOT_INPUT, 2), new Place(SHIPMENT, 0));

  /** From the weakest sign that a name is the one in use, to the strongest. */
  enum Reach {
    NONE,
    /** The peer has it only from members, so walks ask those, and not the peer. */
    BOUGHT,
    /** It has left the bills, and earlier lots contain it. */
    FORMER,
    SHIPPED,
    /** It is raw, or was an input. */
    MENTIONED,
    /** Another member may ask about it. */
    LISTED,
    /** It is in a bill, or is a product. */
    CURRENT;

    boolean isReached() {
      return compareTo(FORMER) >= 0;
    }

    boolean isBelow(Reach other) {
      return compareTo(other) < 0;
    }
  }

  /** For the rows of one table. Only notices are judged by lines that have left the bills. */
  static KnownParts before(Proposal write, TraceTable table) {
    LostLines lost = table == TraceTable.NOTICE ? LostLines.before(write) : LostLines.NONE;
    return new KnownParts(write.request, write.before, lost);
  }

  static KnownParts after(Proposal write, TraceTable table) {
    LostLines lost = table == TraceTable.NOTICE ? LostLines.after(write) : LostLines.NONE;
    return new KnownParts(write.request, write.after, lost);
  }

  Reach reach(Value part, Value maker) {
    Reach reach = reachWithoutLostLines(part, maker);
    return !reach.isReached() && wasInABill(part, maker) && lost.areInOwnLots()
        ? Reach.FORMER
        : reach;
  }

  boolean wasInABill(Value part, Value maker) {
    return lost.suppliersOf(part).stream().anyMatch(suppliersMeantBy(maker));
  }

  /** The peer's own name also stands for each non-member that it buys the part from. */
  private Predicate<Value> suppliersMeantBy(Value maker) {
    return maker.equals(request.self()) ? supplier -> !isAsked(supplier) : maker::equals;
  }

  private Reach reachWithoutLostLines(Value part, Value maker) {
    boolean isOwn = maker.equals(request.self());
    if (isOwn && (peer.has(BOM, part) || peer.has(PRODUCT, part) || peer.has(COMING_LINE, part))) {
      return Reach.CURRENT;
    }
    Predicate<Value> isMeant = suppliersMeantBy(maker);
    if (peer.valuesBeside(BOM, 1, part, 2).stream().anyMatch(isMeant)
        || peer.valuesBeside(COMING_LINE, 1, part, 2).stream().anyMatch(isMeant)) {
      return Reach.CURRENT;
    }
    if (!isOwn) {
      return peer.valuesBeside(LOT_INPUT, 2, part, 3).contains(maker)
          ? Reach.MENTIONED
          : Reach.NONE;
    }
    boolean wasInput = makersOfInput(part).stream().anyMatch(isMeant);
    if (!wasInput && memberOf(part) != null) {
      return Reach.BOUGHT;
    }
    if (peer.has(PART, part)) {
      return Reach.LISTED;
    }
    if (wasInput || peer.has(RAW, part)) {
      return Reach.MENTIONED;
    }
    return peer.has(SHIPMENT, part) ? Reach.SHIPPED : Reach.NONE;
  }

  /** Whether walks ask that supplier, and not the peer. */
  boolean isAsked(Value supplier) {
    return request.isAnotherMember(supplier) && !peer.has(OUTSIDE, supplier);
  }

  /** A member from which a bill or a lot has the part. */
  @Nullable Value memberOf(Value part) {
    return suppliersOf(part).stream().filter(this::isAsked).findFirst().orElse(null);
  }

  Set<Value> suppliersOf(Value part) {
    Set<Value> all = new LinkedHashSet<>(peer.valuesBeside(BOM, 1, part, 2));
    all.addAll(peer.valuesBeside(COMING_LINE, 1, part, 2));
    all.addAll(makersOfInput(part));
    return all;
  }

  /** Where it went into another part. */
  private Set<Value> makersOfInput(Value part) {
    Set<Value> makers = peer.valuesBeside(LOT_INPUT, 2, part, 3);
    if (!peer.hasRules(LOT_INPUT)) {
      makers.removeIf(
          maker ->
              peer.find(
                      LOT_INPUT,
                      List.of(2, 3),
                      new Value[] {part, maker},
                      each -> !each.row()[0].equals(part))
                  == null);
    }
    return makers;
  }

  /** The parts in the stored bills, lists and lots. */
  void search(Predicate<String> mayBegin, Consumer<Value> action) {
    for (List<Place> places : List.of(CURRENT_PLACES, PAST_PLACES)) {
      for (Place place : places) {
        if (StandardTables.fits(peer.rules(), place.relation) && peer.hasRows(place.relation)) {
          peer.names(place.relation, place.column).search(mayBegin, action);
        }
      }
    }
    lost.search(mayBegin, action);
  }
}
