package org.peerlog.cli.data;

import java.math.BigDecimal;

/**
 * One component of a CycloneDX document. Two may name the same part, each with a quantity of its
 * own. A group or version that the document does not give is empty.
 *
 * @param id the part's number at the peer
 * @param position tells apart components that are otherwise equal
 */
record Item(
    String id, String maker, String group, String version, BigDecimal quantity, int position) {
  boolean hasNumberAndMakerOf(Item other) {
    return id.equals(other.id) && maker.equals(other.maker);
  }

  /** Whether nothing says that the two are different parts. */
  boolean isSamePart(Item other) {
    return hasNumberAndMakerOf(other)
        && group.equals(other.group)
        && (version.isEmpty() || other.version.isEmpty() || version.equals(other.version));
  }
}
