package org.peerlog.supply.bills;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.memory.Fuel;

/** What some documents say about a peer's products, whatever their format was. */
public record Import(
    List<Product> products,
    Tables tables,
    boolean force,
    boolean allowsRemovals,
    Set<Check> skipped,
    boolean dryRun) {
  /** Those of all the documents, with any repeats. */
  Stream<Part> parts() {
    return products.stream().flatMap(product -> product.parts.stream()).peek(_ -> Fuel.spend(1, 0));
  }

  /**
   * One document. It is known by its product, so a later one for that product takes its place.
   *
   * @param name the product's name without the group and version that {@code id} may have
   * @param parts the product, and the peer's own and non-members' parts in it at any depth
   * @param excluded the numbers that the document says are not in the product
   */
  public record Product(
      String id, String name, Edition edition, List<Part> parts, Set<String> excluded) {}

  /**
   * @param bill null if the document does not say what is in the part, and empty if nothing is
   * @param units of the lines that state one, in their canonical spelling
   * @param isMakerAssumed whether the document names no maker, so that the peer is taken for it
   * @param isMakerUnknown whether the document does not just leave the maker out, but has a blank
   * @param isIncomplete whether the document says that it does not list all that is in the part
   */
  public record Part(
      String id,
      String maker,
      @Nullable List<Line> bill,
      Map<Line, String> units,
      boolean isMakerAssumed,
      boolean isMakerUnknown,
      boolean isIncomplete) {}
}
