package org.peerlog.supply.sbom;

import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.supply.bills.Edition;
import org.peerlog.supply.feed.Identifiers;

/**
 * What one file says about a product's bill, in any format. Components are named by references.
 *
 * @param author the company that wrote the document
 * @param seller who supplies or publishes its product, and may be its maker or not
 * @param components those at the top level
 * @param dependencies between parts only
 * @param excluded components that are said not to be in the product
 * @param listedWhole components of which it says that it lists all the contents, which may be none
 */
record Document(
    String name,
    Edition edition,
    Component product,
    @Nullable String author,
    @Nullable String seller,
    List<Component> components,
    List<Dependency> dependencies,
    List<Component> excluded,
    Set<String> listedWhole,
    Completeness completeness) {

  /**
   * A group, version or package URL that the document does not give is empty.
   *
   * @param company its manufacturer, or else its supplier
   * @param publisher its publisher, or else its authors
   * @param isCompanyUnknown whether the document has a field for the company, and no name in it
   * @param hasItsOwnDocument whether it links to one
   * @param quantity as it is written
   * @param unit of the quantity, or empty
   */
  record Component(
      String name,
      String group,
      String version,
      String purl,
      @Nullable String reference,
      @Nullable String company,
      @Nullable String publisher,
      boolean isCompanyUnknown,
      boolean hasItsOwnDocument,
      @Nullable String quantity,
      String unit,
      List<Component> components) {
    boolean namesNobody() {
      return company == null && publisher == null;
    }

    Component withoutPublisher() {
      return new Component(
          name,
          group,
          version,
          purl,
          reference,
          company,
          null,
          isCompanyUnknown,
          hasItsOwnDocument,
          quantity,
          unit,
          components);
    }
  }

  record Dependency(String user, String used) {}

  /**
   * @param complete components whose contents or dependencies are called complete
   * @param doubted components whose contents are called incomplete or unknown
   * @param hasGeneralDoubt whether it calls something incomplete without saying what
   * @param mayBeAnExcerpt as a report of vulnerabilities may be, which looks just like a bill
   */
  record Completeness(
      Set<String> complete, Set<String> doubted, boolean hasGeneralDoubt, boolean mayBeAnExcerpt) {}

  Document with(Edition other) {
    return new Document(
        name,
        other,
        product,
        author,
        seller,
        components,
        dependencies,
        excluded,
        listedWhole,
        completeness);
  }

  /** A time with no zone is in UTC. A bill is sound whatever its date, so a bad one is none. */
  static @Nullable Instant time(@Nullable String text) {
    try {
      return DateTimeFormatter.ISO_DATE_TIME
          .withZone(ZoneOffset.UTC)
          .parse(tidy(text), Instant::from);
    } catch (DateTimeParseException _) {
      return null;
    }
  }

  /**
   * A name without the white space that a formatter or an editor has put around or into it, and
   * with each accent as part of its letter.
   */
  static String tidy(@Nullable String text) {
    return text == null
        ? ""
        : Identifiers.normalized(text.strip().lines().map(String::strip).collect(joining(" ")));
  }
}
