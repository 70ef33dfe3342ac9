package org.peerlog.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toCollection;
import static org.cyclonedx.model.Composition.Aggregate.COMPLETE;
import static org.cyclonedx.model.Composition.Aggregate.NOT_SPECIFIED;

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
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.cyclonedx.exception.ParseException;
import org.cyclonedx.model.Bom;
import org.cyclonedx.model.BomReference;
import org.cyclonedx.model.Component;
import org.cyclonedx.model.Composition;
import org.cyclonedx.model.Dependency;
import org.cyclonedx.model.OrganizationalEntity;
import org.cyclonedx.parsers.JsonParser;
import org.cyclonedx.parsers.XmlParser;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;
import org.peerlog.value.Names;

/**
 * A CycloneDX document as one peer's facts: the parts that it makes, and what goes into them.
 *
 * <p>What goes into another company's part is for that company to say, so such links are counted
 * and left out. A company that is not a member can't be asked, so its links are kept.
 */
final class BillOfMaterials {
  /** From CycloneDX's own list of properties for hardware. */
  private static final String QUANTITY = "cdx:device:quantity";

  private final String owner;
  private final Map<String, String> peersBySupplier;
  private final boolean withVersions;
  private final Set<String> ownNames = new LinkedHashSet<>();
  private final Map<String, Item> itemsByReference = new HashMap<>();
  private final Set<List<String>> parts = new LinkedHashSet<>();
  private final Set<String> raw = new LinkedHashSet<>();
  private final Set<String> partial = new LinkedHashSet<>();
  private final Set<List<String>> outside = new LinkedHashSet<>();
  private final Predicate<String> isMember;
  private final Set<List<Item>> foreignLinks = new LinkedHashSet<>();

  /** By assembly, the quantity of each {@code (part, supplier)}. */
  private final Map<String, Map<List<String>, BigDecimal>> ownBills = new LinkedHashMap<>();

  private final Map<String, Map<List<String>, BigDecimal>> outsideBills = new LinkedHashMap<>();

  /** What goes directly into each component of the document that is being read. */
  private final Map<Item, Set<Item>> contents = new LinkedHashMap<>();

  private int components;

  /** One component of a document. Two may name the same part, each with a quantity of its own. */
  private record Item(String id, String maker, BigDecimal quantity, int number) {}

  BillOfMaterials(
      String owner,
      Map<String, String> peersBySupplier,
      boolean withVersions,
      Predicate<String> isMember) {
    this.isMember = isMember;
    this.owner = owner;
    this.peersBySupplier = peersBySupplier;
    this.withVersions = withVersions;
  }

  /** Reads JSON or XML. */
  void read(String name, String document) {
    Bom bom = parse(name, document.replaceFirst("^\uFEFF", "").strip());
    Component product = bom.getMetadata() == null ? null : bom.getMetadata().getComponent();
    if (product == null) {
      throw Failure.badInput(
          name + " does not say which product it describes; add metadata.component");
    }
    itemsByReference.clear();
    contents.clear();
    companyOf(product).ifPresent(ownNames::add);
    Item root = add(product, owner);
    parts.add(List.of(root.id));
    List<Item> listed = orEmpty(bom.getComponents()).stream().map(c -> add(c, owner)).toList();

    var placed = new LinkedHashSet<Item>();
    for (Dependency user : orEmpty(bom.getDependencies())) {
      addDependencies(name, user, placed);
    }
    // Whatever is listed is in the product, even where the graph does not say how.
    listed.stream().filter(item -> !placed.contains(item)).forEach(item -> link(root, item));
    Set<Item> reached = inside(root);
    listed.stream()
        .filter(item -> !reached.contains(item) && inside(item).contains(item))
        .forEach(onLoop -> link(root, onLoop));
    Set<Item> doubted =
        composedAs(bom, aggregate -> aggregate != COMPLETE && aggregate != NOT_SPECIFIED);
    doubted.stream()
        .filter(
            item -> item.equals(root) || (item.maker.equals(owner) && contents.containsKey(item)))
        .forEach(item -> partial.add(item.id));
    addUpLinks(name, root, statedEmpty(bom, doubted));
  }

  /** All that goes into a component, at any depth. */
  private Set<Item> inside(Item assembly) {
    Set<Item> found = new HashSet<>();
    var next = new ArrayDeque<>(List.of(assembly));
    while (next.poll() instanceof Item item) {
      contents.getOrDefault(item, Set.of()).stream().filter(found::add).forEach(next::add);
    }
    return found;
  }

  /**
   * The components that contain nothing, if no link says otherwise. In CycloneDX silence means
   * "unknown". "None" takes an entry in {@code dependencies} or a complete composition, and no
   * composition that casts doubt on it.
   */
  private Set<Item> statedEmpty(Bom bom, Set<Item> doubted) {
    Set<Item> stated = items(orEmpty(bom.getDependencies()));
    stated.addAll(composedAs(bom, aggregate -> aggregate == COMPLETE));
    stated.removeAll(doubted);
    return stated;
  }

  private Set<Item> composedAs(Bom bom, Predicate<Composition.Aggregate> isWanted) {
    List<BomReference> references = new ArrayList<>();
    for (Composition each : orEmpty(bom.getCompositions())) {
      if (each.getAggregate() != null && isWanted.test(each.getAggregate())) {
        references.addAll(orEmpty(each.getAssemblies()));
        references.addAll(orEmpty(each.getDependencies()));
      }
    }
    return items(references);
  }

  private Set<Item> items(List<? extends BomReference> references) {
    return references.stream()
        .map(reference -> itemsByReference.get(reference.getRef()))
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
   * so a non-member's is left out if the peer makes a part of that number too.
   */
  Map<String, List<List<String>>> bills(Predicate<String> isMadeAlready) {
    Map<String, List<List<String>>> all = new LinkedHashMap<>();
    outsideBills.forEach(
        (id, bill) -> {
          if (!parts.contains(List.of(id)) && !isMadeAlready.test(id)) {
            all.put(id, rows(id, bill));
          }
        });
    ownBills.forEach((id, bill) -> all.put(id, rows(id, bill)));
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
    return outsideBills.keySet();
  }

  /** The peer's own parts of which a document states that nothing goes into them. */
  Set<String> raw() {
    return raw;
  }

  /** Rows of {@code (supplier)}, for those that are not members. */
  Set<List<String>> outside() {
    return outside;
  }

  int foreignLinks() {
    return foreignLinks.size();
  }

  /** The peer's own assemblies whose bills a document gives, and calls incomplete or unknown. */
  Set<String> partial() {
    return partial;
  }

  private Item add(Component component, String usualMaker) {
    if (component.getName() == null) {
      throw Failure.badInput("a component has no name; CycloneDX requires one");
    }
    String version =
        withVersions && component.getVersion() != null ? "@" + component.getVersion() : "";
    var found =
        new Item(
            component.getName() + version,
            companyOf(component).map(this::peerFor).orElse(usualMaker),
            quantityOf(component),
            components++);
    String reference = component.getBomRef();
    Item item = reference == null ? found : itemsByReference.computeIfAbsent(reference, _ -> found);
    if (!item.id.equals(found.id) || !item.maker.equals(found.maker)) {
      throw Failure.badInput(
          "two components have the bom-ref '%s'; give each its own".formatted(reference));
    }
    orEmpty(component.getComponents()).forEach(inner -> link(item, add(inner, item.maker)));
    return item;
  }

  private void addDependencies(String name, Dependency user, Set<Item> placed) {
    for (Dependency used : orEmpty(user.getDependencies())) {
      Item assembly = referred(name, user);
      link(assembly, referred(name, used));
      placed.add(referred(name, used));
      addDependencies(name, used, placed);
    }
  }

  private Item referred(String name, Dependency dependency) {
    Item item = itemsByReference.get(dependency.getRef());
    if (item == null) {
      throw Failure.badInput(
          "%s: a dependency refers to '%s', which is no component's bom-ref"
              .formatted(name, dependency.getRef()));
    }
    return item;
  }

  private boolean isKept(Item assembly) {
    return assembly.maker.equals(owner) || !isMember.test(assembly.maker);
  }

  private void link(Item assembly, Item part) {
    contents.computeIfAbsent(assembly, _ -> new LinkedHashSet<>()).add(part);
    if (isKept(assembly)) {
      if (part.maker.equals(owner)) {
        parts.add(List.of(part.id));
      } else if (!isMember.test(part.maker)) {
        outside.add(List.of(part.maker));
      }
    } else {
      foreignLinks.add(List.of(assembly, part));
    }
  }

  /**
   * Components of one assembly that name the same part add up. An assembly that is described twice,
   * in one document or in two, does not count twice.
   */
  private void addUpLinks(String name, Item root, Set<Item> statedEmpty) {
    Map<String, Map<List<String>, BigDecimal>> own = new LinkedHashMap<>();
    Map<String, Map<List<String>, BigDecimal>> others = new LinkedHashMap<>();
    own.put(root.id, new LinkedHashMap<>());
    contents.forEach(
        (assembly, components) -> {
          if (isKept(assembly)) {
            Map<List<String>, BigDecimal> bill = new LinkedHashMap<>();
            for (Item part : components) {
              bill.merge(List.of(part.id, part.maker), part.quantity, BigDecimal::add);
            }
            bill.replaceAll((_, quantity) -> quantity.stripTrailingZeros());
            (assembly.maker.equals(owner) ? own : others)
                .computeIfAbsent(assembly.id, _ -> new LinkedHashMap<>())
                .putAll(bill);
          }
        });
    for (Item item : statedEmpty) {
      if (item.maker.equals(owner)
          && parts.contains(List.of(item.id))
          && own.computeIfAbsent(item.id, _ -> Map.of()).isEmpty()) {
        raw.add(item.id);
      } else if (!item.maker.equals(owner) && isKept(item)) {
        others.putIfAbsent(item.id, Map.of());
      }
    }
    own.forEach((id, bill) -> keepBill(name, id, bill, ownBills));
    others.forEach((id, bill) -> keepBill(name, id, bill, outsideBills));
  }

  private static <B> void keepBill(String name, String id, B bill, Map<String, B> bills) {
    if (!bills.computeIfAbsent(id, _ -> bill).equals(bill)) {
      throw Failure.badInput(
          "%s and an earlier file give different bills for '%s'; leave one out, or use --with-versions"
              .formatted(name, id));
    }
  }

  private static BigDecimal quantityOf(Component component) {
    String text =
        orEmpty(component.getProperties()).stream()
            .filter(property -> QUANTITY.equals(property.getName()))
            .map(property -> String.valueOf(property.getValue()).strip())
            .findFirst()
            .orElse("1");
    if (!text.matches("\\d{1,18}(\\.\\d{1,18})?")) {
      throw Failure.badInput(
          "the %s of '%s' is not a number: '%s'".formatted(QUANTITY, component.getName(), text));
    }
    return new BigDecimal(text);
  }

  private String peerFor(String company) {
    String simplified =
        company.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9_]+", "-").replaceAll("^-|-$", "");
    String peer =
        peersBySupplier.getOrDefault(company, ownNames.contains(company) ? owner : simplified);
    if (!Names.isValid(peer) && isMember.test(peer)) {
      throw Failure.badInput(
          "no peer's name can be made from the supplier '%s'; give one with --supplier '%s=PEER'"
              .formatted(company, company));
    }
    return peer.equals(owner) || isMember.test(peer) ? peer : company;
  }

  private static Optional<String> companyOf(Component component) {
    return Stream.of(component.getManufacturer(), component.getSupplier())
        .filter(Objects::nonNull)
        .map(OrganizationalEntity::getName)
        .filter(Objects::nonNull)
        .findFirst();
  }

  private static Bom parse(String name, String document) {
    try {
      return (document.startsWith("<") ? new XmlParser() : new JsonParser())
          .parse(document.getBytes(UTF_8));
    } catch (ParseException e) {
      String problem =
          String.valueOf(e.getCause() == null ? e.getMessage() : e.getCause().getMessage());
      throw Failure.badInput(name + " is not CycloneDX: " + problem.lines().findFirst().orElse(""));
    }
  }

  private static <T> List<T> orEmpty(@Nullable List<T> list) {
    return list == null ? List.of() : list;
  }
}
