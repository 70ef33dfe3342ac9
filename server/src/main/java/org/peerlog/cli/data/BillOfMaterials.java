package org.peerlog.cli.data;

import static java.util.stream.Collectors.toCollection;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.data.CycloneDxDocument.Component;
import org.peerlog.cli.data.CycloneDxDocument.Dependency;
import org.peerlog.cli.output.Failure;
import org.peerlog.value.Names;

/**
 * A CycloneDX document as one peer's facts: the parts that it makes, and what goes into them.
 *
 * <p>What goes into another company's part is for that company to say, so such links are counted
 * and left out. A company that is not a member can't be asked, so its links are kept.
 */
final class BillOfMaterials {
  private final String owner;
  private final Map<String, String> peersBySupplier;
  private final boolean withVersions;
  private final boolean withGroups;
  private final Set<List<String>> parts = new LinkedHashSet<>();
  private final Set<String> raw = new LinkedHashSet<>();
  private final Set<String> partial = new LinkedHashSet<>();
  private final Map<String, Set<String>> excluded = new LinkedHashMap<>();
  private final Set<String> products = new LinkedHashSet<>();
  private final Map<String, Set<String>> nonMembersByNumber = new LinkedHashMap<>();
  private final Set<String> members;
  private final Predicate<String> isMember;
  private final Descriptions own = new Descriptions();
  private final Descriptions ofNonMembers = new Descriptions();

  /** Members answer for their own bills, but two of their parts must not get one number either. */
  private final Descriptions ofMembers = new Descriptions();

  /** What goes directly into each component of the document that is being read. */
  private final Map<Item, Set<Item>> contents = new LinkedHashMap<>();

  private final Map<String, Item> itemsByReference = new HashMap<>();

  private int components;
  private int foreignLinks;

  /**
   * @param isMember whether a company is taken for a peer, which may be so of one that is not yet
   */
  BillOfMaterials(
      String owner,
      Map<String, String> peersBySupplier,
      boolean withVersions,
      boolean withGroups,
      Set<String> members,
      Predicate<String> isMember) {
    this.members = members;
    this.isMember = isMember;
    this.owner = owner;
    this.peersBySupplier = peersBySupplier;
    this.withVersions = withVersions;
    this.withGroups = withGroups;
  }

  /** Reads JSON or XML. */
  void read(String name, String text) {
    var document = CycloneDxDocument.parse(name, text);
    itemsByReference.clear();
    contents.clear();
    Component product = document.product();
    Item root = item(product, owner);
    if (!root.maker().equals(owner)) {
      String advice =
          members.contains(root.maker())
              ? ""
              : ". If that is your company, give --supplier '%s=%s'"
                  .formatted(product.company(), owner);
      throw Failure.badInput(
          "%s describes a product of %s, not of %s%s".formatted(name, root.maker(), owner, advice));
    }
    if (product.company() == null) {
      checkIsOurs(document);
    }
    products.add(root.id());
    add(document, product, root, root);
    List<Item> listed = new ArrayList<>();
    for (Component each : document.components()) {
      listed.add(add(document, each, item(each, owner), root));
    }

    var placed = new LinkedHashSet<Item>();
    for (Dependency user : document.dependencies()) {
      addDependencies(document, user, placed);
    }
    // Whatever is listed is in the product, even where the graph does not say how.
    listed.stream().filter(item -> !placed.contains(item)).forEach(item -> link(root, item));
    Set<Item> reached = inside(root, _ -> true);
    listed.stream()
        .filter(item -> !reached.contains(item) && inside(item, _ -> true).contains(item))
        .forEach(onLoop -> link(root, onLoop));

    Set<Item> kept = new LinkedHashSet<>(List.of(root));
    kept.addAll(inside(root, this::isKept));
    contents.forEach(
        (assembly, inner) ->
            foreignLinks += kept.contains(assembly) && isKept(assembly) ? 0 : inner.size());
    Set<String> absent = excluded.computeIfAbsent(root.id(), _ -> new HashSet<>());
    document.excluded().forEach(each -> absent.add(number(each)));
    kept.forEach(item -> absent.remove(item.id()));
    Set<Item> doubted = doubted(document, kept);
    Set<Item> statedEmpty = items(document.statedEmpty());
    statedEmpty.removeAll(doubted);
    Set<List<String>> assemblies = new HashSet<>();
    Set<Item> complete = items(document.calledComplete());
    boolean mayBeAnExcerpt = document.reportsVulnerabilities() && !complete.contains(root);
    for (Item item : kept) {
      Map<List<String>, BigDecimal> bill = billOf(name, item, root, statedEmpty);
      describe(name, item, bill);
      if (mayBeAnExcerpt && bill != null && !complete.contains(item)) {
        partial.add(item.id());
      }
      if (item.equals(root) || (isKept(item) && contents.containsKey(item))) {
        assemblies.add(List.of(item.id(), item.maker()));
      }
    }
    doubted.stream()
        .filter(item -> assemblies.contains(List.of(item.id(), item.maker())))
        .forEach(item -> partial.add(item.id()));
  }

  private void checkIsOurs(CycloneDxDocument document) {
    List<String> others = document.publishers();
    if (!others.isEmpty()
        && others.stream()
            .noneMatch(
                each -> peersBySupplier.getOrDefault(each, simplified(each)).equals(owner))) {
      throw Failure.badInput(
          ("%1$s does not say who makes its product, which may be %2$s. Name its manufacturer, or"
                  + " if that is your company, give --supplier '%2$s=%3$s'")
              .formatted(document.name(), others.getFirst(), owner));
    }
  }

  /** Refuses documents that are ambiguous when they are taken together. Call it after the last. */
  void finish() {
    own.checkNoneBorrowsABill();
    ofNonMembers.checkNoneBorrowsABill();
  }

  /** All that goes into a component, at any depth, looking only into the assemblies to open. */
  private Set<Item> inside(Item assembly, Predicate<Item> opens) {
    Set<Item> found = new LinkedHashSet<>();
    var next = new ArrayDeque<>(List.of(assembly));
    while (next.poll() instanceof Item item) {
      if (opens.test(item)) {
        contents.getOrDefault(item, Set.of()).stream().filter(found::add).forEach(next::add);
      }
    }
    return found;
  }

  /** A doubt whose subject can't be found may be about anything in the document. */
  private Set<Item> doubted(CycloneDxDocument document, Set<Item> all) {
    List<String> references = document.doubted();
    return itemsByReference.keySet().containsAll(references) && !document.hasGeneralDoubt()
        ? items(references)
        : all;
  }

  private Set<Item> items(List<String> references) {
    return references.stream()
        .map(itemsByReference::get)
        .filter(Objects::nonNull)
        .collect(toCollection(LinkedHashSet::new));
  }

  /** Rows of {@code (id)}. */
  Set<List<String>> parts() {
    return parts;
  }

  /**
   * By assembly, the rows of {@code (assembly, part, supplier, quantity)}. It has each assembly
   * whose contents the documents give, also if they give none. A peer keeps one bill for a number,
   * so a non-member's is left out if the peer makes a part of that number too, and so are those
   * that only it leads to.
   */
  Map<String, List<List<String>>> bills(Predicate<String> isMadeAlready) {
    Map<String, List<List<String>>> all = new LinkedHashMap<>();
    own.bills().forEach((id, bill) -> all.put(id, rows(id, bill)));
    var lines = new ArrayDeque<List<String>>();
    all.values().forEach(lines::addAll);
    while (lines.poll() instanceof List<String> line) {
      String id = line.get(1);
      if (!isMember.test(line.get(2))
          && ofNonMembers.bills().get(id) instanceof Map<List<String>, BigDecimal> bill
          && !all.containsKey(id)
          && !parts.contains(List.of(id))
          && !isMadeAlready.test(id)) {
        all.put(id, rows(id, bill));
        lines.addAll(rows(id, bill));
      }
    }
    return all;
  }

  private static List<List<String>> rows(String assembly, Map<List<String>, BigDecimal> bill) {
    List<List<String>> rows = new ArrayList<>();
    bill.forEach(
        (part, quantity) ->
            rows.add(List.of(assembly, part.getFirst(), part.getLast(), quantity.toPlainString())));
    return rows;
  }

  /** The numbers of non-members' parts whose contents the documents give. */
  Set<String> outsideAssemblies() {
    return ofNonMembers.bills().keySet();
  }

  /** The peer's own parts of which a document states that nothing goes into them. */
  Set<String> raw() {
    return raw;
  }

  /** Rows of {@code (supplier)}, for those that are not members. */
  Set<List<String>> outside() {
    return nonMembersByNumber.values().stream()
        .flatMap(Set::stream)
        .map(List::of)
        .collect(toCollection(LinkedHashSet::new));
  }

  /** For each number whose bill the peer keeps, whose part that bill is taken to be about. */
  Map<String, Set<String>> makers() {
    Map<String, Set<String>> makers = new LinkedHashMap<>(nonMembersByNumber);
    parts.forEach(row -> makers.put(row.getFirst(), Set.of(owner)));
    return makers;
  }

  /** The numbers of the parts that come from non-members. */
  Set<String> boughtOutside() {
    return nonMembersByNumber.keySet();
  }

  /** The product of each document. */
  Set<String> products() {
    return products;
  }

  /** By product, the numbers of the components that its document says are not in it. */
  Map<String, Set<String>> excluded() {
    return excluded;
  }

  int foreignLinks() {
    return foreignLinks;
  }

  /**
   * The assemblies whose bills a document gives, and calls incomplete or unknown, or gives only in
   * a report of vulnerabilities.
   */
  Set<String> partial() {
    return partial;
  }

  private Item item(Component component, String usualMaker) {
    if (component.name() == null || component.name().isBlank()) {
      throw Failure.badInput("a component has no name; CycloneDX requires one");
    }
    return new Item(
        number(component),
        component.company() == null ? usualMaker : peerFor(component.company()),
        Objects.toString(component.group(), ""),
        Objects.toString(component.version(), ""),
        quantityOf(component),
        components++);
  }

  private String number(Component component) {
    String group = Objects.toString(component.group(), "");
    return (withGroups && !group.isEmpty() ? group + "/" : "")
        + component.name()
        + (withVersions && component.version() != null ? "@" + component.version() : "");
  }

  @CanIgnoreReturnValue
  private Item add(CycloneDxDocument document, Component component, Item item, Item root) {
    String reference = component.reference();
    Item earlier = reference == null ? null : itemsByReference.putIfAbsent(reference, item);
    // Tools often list the product again. Any other repeat might be one part or two.
    if ((earlier != null && !(earlier.equals(root) && item.isSamePart(root)))
        || (reference != null && document.isNoPart(reference))) {
      throw Failure.badInput(
          "two components have the bom-ref '%s'; give each its own".formatted(reference));
    }
    for (Component inner : component.components()) {
      link(item, add(document, inner, item(inner, item.maker()), root));
    }
    return item;
  }

  /** What is not a part is in no bill and has none. */
  private void addDependencies(CycloneDxDocument document, Dependency user, Set<Item> placed) {
    for (Dependency used : user.dependsOn()) {
      String from = user.reference();
      String to = used.reference();
      if (!document.isNoPart(from) && document.isOnlyInsideExcluded(to)) {
        throw Failure.badInput(
            "%s: '%s' depends on '%s', which is listed inside an excluded component; list it outside"
                .formatted(document.name(), from, to));
      }
      if (!document.isNoPart(from) && !document.isNoPart(to)) {
        link(referred(document, from), referred(document, to));
        placed.add(referred(document, to));
      }
      addDependencies(document, used, placed);
    }
  }

  private Item referred(CycloneDxDocument document, String reference) {
    Item item = itemsByReference.get(reference);
    if (item == null) {
      throw Failure.badInput(
          "%s: a dependency refers to '%s', which is no component's bom-ref"
              .formatted(document.name(), reference));
    }
    return item;
  }

  private boolean isKept(Item assembly) {
    return assembly.maker().equals(owner) || !isMember.test(assembly.maker());
  }

  private void link(Item assembly, Item part) {
    contents.computeIfAbsent(assembly, _ -> new LinkedHashSet<>()).add(part);
  }

  /**
   * Components of one assembly that name the same part add up.
   *
   * @return null if the document does not say what is in it, or if that is for a member to say
   */
  private @Nullable Map<List<String>, BigDecimal> billOf(
      String name, Item assembly, Item root, Set<Item> statedEmpty) {
    if (!isKept(assembly)) {
      return null;
    }
    if (!contents.containsKey(assembly)) {
      return statedEmpty.contains(assembly) ? Map.of() : null;
    }
    Map<List<String>, BigDecimal> bill = new LinkedHashMap<>();
    for (Item part : contents.get(assembly)) {
      if (part.equals(assembly) || !part.hasNumberAndMakerOf(assembly)) {
        bill.merge(List.of(part.id(), part.maker()), part.quantity(), BigDecimal::add);
      } else if (!assembly.equals(root) || !part.isSamePart(root)) {
        throw Failure.badInput(
            ("%s: '%s' holds another component of that name, so it would seem to contain itself."
                    + " Give them different names, or use --with-versions or --with-groups")
                .formatted(name, assembly.id()));
      }
    }
    bill.replaceAll((_, quantity) -> quantity.stripTrailingZeros());
    return bill.isEmpty() ? null : bill;
  }

  private void describe(String name, Item item, @Nullable Map<List<String>, BigDecimal> bill) {
    if (item.maker().equals(owner)) {
      parts.add(List.of(item.id()));
      own.add(name, item, bill);
      if (bill != null && bill.isEmpty()) {
        raw.add(item.id());
      }
    } else if (isKept(item)) {
      nonMembersByNumber.computeIfAbsent(item.id(), _ -> new LinkedHashSet<>()).add(item.maker());
      ofNonMembers.add(name, item, bill);
    } else {
      ofMembers.add(name, item, null);
    }
  }

  private static BigDecimal quantityOf(Component component) {
    List<String> given = component.quantities().stream().distinct().toList();
    String text = given.isEmpty() ? "1" : String.join(" and ", given);
    if (!text.matches("\\d{1,18}(\\.\\d{1,18})?")) {
      throw Failure.badInput(
          "the %s of '%s' is not a number: '%s'"
              .formatted(CycloneDxDocument.QUANTITY, component.name(), text));
    }
    return new BigDecimal(text);
  }

  private String peerFor(String company) {
    String peer = peersBySupplier.getOrDefault(company, simplified(company));
    if (!Names.isValid(peer) && isMember.test(peer)) {
      throw Failure.badInput(
          "no peer's name can be made from the supplier '%s'; give one with --supplier '%s=PEER'"
              .formatted(company, company));
    }
    if (peer.equals(owner) || isMember.test(peer)) {
      return peer;
    }
    // Listing a member's name in `outside` would change every product that has its parts.
    if (isMember.test(company)) {
      throw Failure.badInput(
          "--supplier takes the member %s for %s, which is not a member".formatted(company, peer));
    }
    return company;
  }

  /** Letters outside ASCII stay, so that such a name is never taken for a peer's. */
  private static String simplified(String company) {
    return company
        .toLowerCase(Locale.ROOT)
        .replaceAll("[^\\p{L}\\p{M}\\p{N}_]+", "-")
        .replaceAll("^-|-$", "");
  }
}
