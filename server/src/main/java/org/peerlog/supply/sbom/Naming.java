package org.peerlog.supply.sbom;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Names;
import org.peerlog.supply.sbom.Document.Component;

/**
 * Turns a document's names into a peer's part numbers and suppliers.
 *
 * @param knowsNonMembers false under rules that have no way to speak of a non-member, where every
 *     supplier is taken for a peer
 */
public record Naming(
    String owner,
    Set<String> members,
    boolean knowsNonMembers,
    Map<String, String> peersBySupplier,
    boolean withVersions,
    boolean withGroups) {

  /**
   * @param usualMaker of a component that names nobody
   */
  Item item(Component component, String usualMaker) {
    String company = component.company() != null ? component.company() : component.publisher();
    return itemOf(component, company == null ? usualMaker : peerFor(company));
  }

  /** A product's authors are often people, so only a company can make it another's. */
  Item product(Document document) {
    Component product = document.product();
    String maker = product.company() == null ? owner : peerFor(product.company());
    if (!maker.equals(owner)) {
      String advice =
          members.contains(maker)
              ? ""
              : ". If that is your company, give --supplier '%s=%s'"
                  .formatted(product.company(), owner);
      throw new BadDocumentException(
          "%s describes a product of %s, not of %s%s"
              .formatted(document.name(), maker, owner, advice));
    }
    // A contractor may write a document. A member that does most likely describes its own product.
    List<String> likelyMakers =
        Stream.concat(
                Stream.ofNullable(document.author())
                    .filter(author -> members.contains(nameFor(author))),
                Stream.ofNullable(document.seller()))
            .toList();
    if (product.company() == null
        && !likelyMakers.isEmpty()
        && likelyMakers.stream().map(this::nameFor).noneMatch(owner::equals)) {
      throw new BadDocumentException(
          ("%1$s does not say who makes its product, which may be %2$s. Name its manufacturer, or"
                  + " if that is your company, give --supplier '%2$s=%3$s'")
              .formatted(document.name(), likelyMakers.getFirst(), owner));
    }
    return itemOf(product, owner);
  }

  String number(Component component) {
    return (withGroups && !component.group().isEmpty() ? component.group() + "/" : "")
        + component.name()
        + (withVersions && !component.version().isEmpty() ? "@" + component.version() : "");
  }

  /** Whether it is the owner that says what is in the part. Another member answers for its own. */
  boolean keepsBillOf(Item part) {
    return part.maker().equals(owner) || !isPeer(part.maker());
  }

  private Item itemOf(Component component, String maker) {
    if (component.name().isEmpty()) {
      throw new BadDocumentException("a component has no name; give it one");
    }
    String quantity = component.quantity() == null ? "1" : component.quantity();
    if (!quantity.matches("\\d{1,18}(\\.\\d{1,18})?")) {
      throw new BadDocumentException(
          "the quantity of '%s' is not a number: '%s'".formatted(component.name(), quantity));
    }
    return new Item(number(component), maker, new BigDecimal(quantity), component);
  }

  private boolean isPeer(String name) {
    return !knowsNonMembers || members.contains(name);
  }

  private String peerFor(String company) {
    String peer = nameFor(company);
    if (!Names.isValid(peer) && isPeer(peer)) {
      throw new BadDocumentException(
          "no peer's name can be made from the supplier '%s'; give one with --supplier '%s=PEER'"
              .formatted(company, company));
    }
    if (peer.equals(owner) || isPeer(peer)) {
      return peer;
    }
    // Listing a member's name in `outside` would change every product that has its parts.
    if (isPeer(company)) {
      throw new BadDocumentException(
          "--supplier takes the member %s for %s, which is not a member".formatted(company, peer));
    }
    return company;
  }

  /** Letters outside ASCII stay, so that such a name is never taken for a peer's. */
  private String nameFor(String company) {
    return peersBySupplier.getOrDefault(
        company,
        company
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^\\p{L}\\p{M}\\p{N}_]+", "-")
            .replaceAll("^-|-$", ""));
  }
}
