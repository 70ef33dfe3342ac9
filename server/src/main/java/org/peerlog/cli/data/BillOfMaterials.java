package org.peerlog.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.cyclonedx.exception.ParseException;
import org.cyclonedx.model.Bom;
import org.cyclonedx.model.Component;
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
 * and left out.
 */
final class BillOfMaterials {
  private final String owner;
  private final Map<String, String> peersBySupplier;
  private final boolean withVersions;
  private final Set<String> ownNames = new LinkedHashSet<>();
  private final Map<String, Item> itemsByReference = new HashMap<>();
  private final Set<List<String>> parts = new LinkedHashSet<>();
  private final Set<List<String>> links = new LinkedHashSet<>();
  private final Set<List<Item>> foreignLinks = new LinkedHashSet<>();

  private record Item(String id, String maker) {}

  BillOfMaterials(String owner, Map<String, String> peersBySupplier, boolean withVersions) {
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
  }

  /** Rows of {@code (id)}. */
  Set<List<String>> parts() {
    return parts;
  }

  /** Rows of {@code (assembly, part, supplier)}. */
  Set<List<String>> links() {
    return links;
  }

  int foreignLinks() {
    return foreignLinks.size();
  }

  private Item add(Component component, String usualMaker) {
    if (component.getName() == null) {
      throw Failure.badInput("a component has no name; CycloneDX requires one");
    }
    String version =
        withVersions && component.getVersion() != null ? "@" + component.getVersion() : "";
    var item =
        new Item(
            component.getName() + version,
            companyOf(component).map(this::peerFor).orElse(usualMaker));
    String reference = component.getBomRef();
    if (reference != null && !itemsByReference.computeIfAbsent(reference, _ -> item).equals(item)) {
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

  private void link(Item assembly, Item part) {
    if (assembly.maker.equals(owner)) {
      links.add(List.of(assembly.id, part.id, part.maker));
      if (part.maker.equals(owner)) {
        parts.add(List.of(part.id));
      }
    } else {
      foreignLinks.add(List.of(assembly, part));
    }
  }

  private String peerFor(String company) {
    String simplified =
        company.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9_]+", "-").replaceAll("^-|-$", "");
    String peer =
        peersBySupplier.getOrDefault(company, ownNames.contains(company) ? owner : simplified);
    if (!Names.isValid(peer)) {
      throw Failure.badInput(
          "no peer's name can be made from the supplier '%s'; give one with --supplier '%s=PEER'"
              .formatted(company, company));
    }
    return peer;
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
