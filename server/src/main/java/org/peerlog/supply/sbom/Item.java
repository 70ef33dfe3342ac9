package org.peerlog.supply.sbom;

import java.math.BigDecimal;
import org.peerlog.supply.bills.PartKey;
import org.peerlog.supply.sbom.Document.Component;

/**
 * One component of a document, as a part. Two may name the same part, each with a quantity of its
 * own, so an item is equal only to itself.
 */
final class Item {
  private final String id;
  private final String maker;
  private final BigDecimal quantity;
  private final Component component;

  Item(String id, String maker, BigDecimal quantity, Component component) {
    this.id = id;
    this.maker = maker;
    this.quantity = quantity;
    this.component = component;
  }

  /** The part's number at the peer. */
  String id() {
    return id;
  }

  String maker() {
    return maker;
  }

  BigDecimal quantity() {
    return quantity;
  }

  String group() {
    return component.group();
  }

  String version() {
    return component.version();
  }

  String unit() {
    return component.unit();
  }

  boolean hasQuantity() {
    return component.quantity() != null;
  }

  boolean namesItsMaker() {
    return !component.namesNobody();
  }

  /** Leaving a maker out means "ours". A blank one, or SPDX's NOASSERTION, means "not known". */
  boolean hasUnknownMaker() {
    return component.isCompanyUnknown() && !namesItsMaker();
  }

  boolean hasItsOwnDocument() {
    return component.hasItsOwnDocument();
  }

  PartKey key() {
    return new PartKey(id, maker);
  }

  /** How a person finds it in its document. */
  String label() {
    return component.reference() instanceof String reference
        ? "'" + reference + "'"
        : component.purl().isEmpty() ? ("'" + id + "' " + version()).strip() : component.purl();
  }

  boolean hasNumberAndMakerOf(Item other) {
    return id.equals(other.id) && maker.equals(other.maker);
  }

  /** Whether nothing says that the two are different parts. */
  boolean isSamePart(Item other) {
    return hasNumberAndMakerOf(other)
        && group().equals(other.group())
        && (version().isEmpty() || other.version().isEmpty() || version().equals(other.version()));
  }

  /** How to give two items of one number different numbers. An option is named only if it helps. */
  String adviceToTellFrom(Item other) {
    if (!group().equals(other.group())) {
      return "Give them different names, or use --with-groups";
    }
    return version().equals(other.version())
        ? "Give them different names, or leave one out"
        : "Give them different names, or use --with-versions";
  }
}
