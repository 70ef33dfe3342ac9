package org.peerlog.supply.sbom;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.peerlog.supply.sbom.Document.tidy;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.supply.bills.Edition;
import org.peerlog.supply.sbom.Document.Completeness;
import org.peerlog.supply.sbom.Document.Component;
import org.peerlog.supply.sbom.Document.Dependency;
import org.peerlog.supply.sbom.PropertyContract.Property;

/**
 * Reads a CycloneDX document.
 *
 * <p>A missing field has a meaning, such as "is in the product" or "is our own". So a field that
 * CycloneDX does not define is refused wherever it could be a misspelling of one that is read.
 */
final class CycloneDxDocument {
  private record Entry(String reference, List<Entry> dependsOn) {}

  private record Composition(
      String aggregate, List<String> assemblies, List<String> users, boolean hasVulnerabilities) {
    List<String> subjects() {
      return Stream.concat(assemblies.stream(), users.stream()).toList();
    }

    boolean isComplete() {
      return aggregate.equals("complete");
    }

    boolean isDoubt() {
      return !isComplete() && !aggregate.equals("not_specified");
    }
  }

  private static final Set<String> DOCUMENT_FIELDS =
      words(
          "$schema bomFormat specVersion serialNumber version metadata components services"
              + " externalReferences dependencies compositions vulnerabilities annotations"
              + " formulation declarations definitions citations properties signature");
  private static final Set<String> METADATA_FIELDS =
      words(
          "timestamp lifecycles tools authors component manufacture manufacturer supplier licenses"
              + " properties distributionConstraints");
  private static final Set<String> COMPONENT_FIELDS =
      words(
          "type mime-type bom-ref supplier manufacturer authors author publisher group name version"
              + " versionRange isExternal description scope hashes licenses copyright"
              + " patentAssertions cpe purl omniborId swhid swid modified pedigree"
              + " externalReferences components evidence releaseNotes modelCard data"
              + " cryptoProperties properties tags signature vulnerabilities");
  private static final Set<String> COMPANY_FIELDS = words("bom-ref name address url contact");
  private static final Set<String> PROPERTY_FIELDS = words("name value");
  private static final Set<String> DEPENDENCY_FIELDS = words("ref dependsOn provides");
  private static final Set<String> COMPOSITION_FIELDS =
      words("bom-ref aggregate assemblies dependencies vulnerabilities signature");

  private final String name;
  private final JsonNode bom;
  private final PropertyContract contract;
  private final String linkToSelf;
  private final Set<String> nonParts = new HashSet<>();
  private final Set<String> onlyInsideExcluded = new HashSet<>();
  private final List<Component> excluded = new ArrayList<>();
  private final List<Entry> entries;
  private final List<Composition> compositions;

  private CycloneDxDocument(String name, JsonNode bom, PropertyContract contract) {
    this.name = name;
    this.bom = bom;
    this.contract = contract;
    if (text(bom, "specVersion") instanceof String version && version.matches("[2-9]\\..*")) {
      throw new BadDocumentException(
          "%s is CycloneDX %s, and versions up to 1.7 are read; export it as 1.7"
              .formatted(name, version));
    }
    checkFields(bom, "the document", DOCUMENT_FIELDS);
    linkToSelf =
        "urn:cdx:%s/%s#"
            .formatted(
                Objects.toString(text(bom, "serialNumber"), "").replaceFirst("^urn:uuid:", ""),
                Objects.toString(text(bom, "version"), "1"));
    addServices(bom);
    addExcluded(bom, false);
    addExcluded(bom.at("/metadata/component"), false);
    entries = list(bom, "dependencies").map(this::entry).toList();
    compositions = list(bom, "compositions").map(this::composition).toList();
  }

  /**
   * @param bom in the shape that it has in JSON
   */
  static Document read(String name, JsonNode bom, PropertyContract contract) {
    return new CycloneDxDocument(name, bom, contract).read();
  }

  private Document read() {
    Component product = product();
    List<Component> components = partsIn(bom);
    List<Dependency> dependencies = new ArrayList<>();
    entries.forEach(entry -> addDependencies(entry, dependencies));
    // What a part depends on is not what it is made of, so an empty entry says nothing of that.
    Set<String> listedWhole =
        compositions.stream()
            .filter(Composition::isComplete)
            .flatMap(composition -> composition.assemblies().stream())
            .collect(toSet());
    return new Document(
        name,
        edition(),
        product,
        company(bom.path("metadata"), "manufacturer"),
        seller(),
        components,
        dependencies,
        excluded,
        listedWhole,
        completeness());
  }

  private Edition edition() {
    String serial = tidy(text(bom, "serialNumber")).toLowerCase(Locale.ROOT);
    String version = Objects.toString(text(bom, "version"), "1").strip();
    boolean isNumbered = !serial.isEmpty() && version.matches("\\d{1,18}");
    return new Edition(
        isNumbered ? new Edition.Serial(serial, Long.parseLong(version)) : null,
        Document.time(text(bom.path("metadata"), "timestamp")));
  }

  private Component product() {
    JsonNode metadata = bom.path("metadata");
    if (!metadata.hasNonNull("component")) {
      throw new BadDocumentException(
          name + " does not say which product it describes; add metadata.component");
    }
    checkFields(metadata, "the metadata", METADATA_FIELDS);
    JsonNode product = metadata.path("component");
    List<Property> withTheDocuments =
        Stream.of(bom, metadata, product).flatMap(each -> properties(each).stream()).toList();
    return component(product, manufacturer(), withTheDocuments);
  }

  private @Nullable String seller() {
    String supplier = company(bom.path("metadata"), "supplier");
    String publisher = tidy(text(bom.at("/metadata/component"), "publisher"));
    return supplier != null || publisher.isEmpty() ? supplier : publisher;
  }

  /** The product's. Before 1.6, it stood beside the product and not in it. */
  private @Nullable String manufacturer() {
    String inside = company(bom.at("/metadata/component"), "manufacturer");
    String beside = company(bom.path("metadata"), "manufacture");
    if (inside != null && beside != null && !inside.equals(beside)) {
      throw new BadDocumentException(
          "%s gives its product two manufacturers, '%s' and '%s'".formatted(name, inside, beside));
    }
    return inside != null ? inside : beside;
  }

  /** What is not a part, such as a service, is in no bill and has none. */
  private void addDependencies(Entry user, List<Dependency> all) {
    for (Entry used : user.dependsOn()) {
      String from = user.reference();
      String to = used.reference();
      if (!nonParts.contains(from) && onlyInsideExcluded.contains(to)) {
        throw new BadDocumentException(
            "%s: '%s' depends on '%s', which is listed inside an excluded component; list it outside"
                .formatted(name, from, to));
      }
      if (!nonParts.contains(from) && !nonParts.contains(to)) {
        all.add(new Dependency(from, to));
      }
      addDependencies(used, all);
    }
  }

  private Completeness completeness() {
    return new Completeness(
        compositions.stream()
            .filter(Composition::isComplete)
            .flatMap(composition -> composition.subjects().stream())
            .collect(toSet()),
        compositions.stream()
            .filter(Composition::isDoubt)
            .flatMap(doubt -> doubt.subjects().stream())
            .filter(reference -> !nonParts.contains(reference))
            .collect(toSet()),
        compositions.stream()
            .anyMatch(
                each -> each.isDoubt() && each.subjects().isEmpty() && !each.hasVulnerabilities()),
        list(bom, "vulnerabilities").findAny().isPresent());
  }

  private List<Component> partsIn(JsonNode parent) {
    return list(parent, "components")
        .filter(each -> !isExcluded(each))
        .map(this::component)
        .toList();
  }

  /** It is listed for testing or the like, or its user provides it. It is not in the product. */
  private boolean isExcluded(JsonNode component) {
    String scope = Objects.toString(text(component, "scope"), "required").strip();
    if (!Set.of("required", "optional", "excluded").contains(scope)) {
      throw malformed(name, "'%s' is no scope".formatted(scope));
    }
    String external = Objects.toString(text(component, "isExternal"), "false").strip();
    if (!Set.of("true", "1", "false", "0").contains(external)) {
      throw malformed(name, "isExternal is '%s', and must be true or false".formatted(external));
    }
    return scope.equals("excluded") || external.equals("true") || external.equals("1");
  }

  private void addExcluded(JsonNode parent, boolean isParentExcluded) {
    for (JsonNode component : list(parent, "components").toList()) {
      boolean isExcluded = isParentExcluded || isExcluded(component);
      if (!isParentExcluded && isExcluded) {
        excluded.add(
            new Component(
                tidy(text(component, "name")),
                tidy(text(component, "group")),
                tidy(text(component, "version")),
                "",
                null,
                null,
                null,
                /* isCompanyUnknown= */ false,
                /* hasItsOwnDocument= */ false,
                null,
                "",
                List.of()));
      }
      if (isExcluded && text(component, "bom-ref") instanceof String reference) {
        nonParts.add(reference);
        if (!isExcluded(component)) {
          onlyInsideExcluded.add(reference);
        }
      }
      addExcluded(component, isExcluded);
    }
  }

  private Component component(JsonNode node) {
    return component(node, company(node, "manufacturer"), properties(node));
  }

  private Component component(
      JsonNode node, @Nullable String manufacturer, List<Property> properties) {
    checkFields(node, "a component", COMPONENT_FIELDS);
    String reference = text(node, "bom-ref");
    if (nonParts.contains(reference)) {
      throw new BadDocumentException(
          "%s: two components have the bom-ref '%s'; give each its own".formatted(name, reference));
    }
    String place = "%s: '%s'".formatted(name, tidy(text(node, "name")));
    contract.inspect(place, properties);
    String company = manufacturer != null ? manufacturer : company(node, "supplier");
    return new Component(
        tidy(text(node, "name")),
        tidy(text(node, "group")),
        tidy(text(node, "version")),
        tidy(text(node, "purl")),
        reference,
        company,
        publisher(node),
        company == null && (node.has("manufacturer") || node.has("supplier")),
        list(node, "externalReferences").anyMatch(link -> "bom".equals(text(link, "type"))),
        contract.quantity(properties),
        contract.unit(place, properties),
        partsIn(node));
  }

  private List<Property> properties(JsonNode parent) {
    return list(parent, "properties").map(this::property).toList();
  }

  private Property property(JsonNode node) {
    if (!node.hasNonNull("name") || !node.hasNonNull("value")) {
      checkFields(node, "a property", PROPERTY_FIELDS);
    }
    JsonNode value = node.path("value");
    return new Property(
        tidy(text(node, "name")),
        value.isContainerNode() ? value.toString() : tidy(text(node, "value")));
  }

  private @Nullable String publisher(JsonNode component) {
    String authors =
        list(component, "authors")
            .map(each -> tidy(text(each, each.hasNonNull("name") ? "name" : "email")))
            .filter(author -> !author.isEmpty())
            .collect(joining(", "));
    return Stream.of(tidy(text(component, "publisher")), tidy(text(component, "author")), authors)
        .filter(each -> !each.isEmpty())
        .findFirst()
        .orElse(null);
  }

  private @Nullable String company(JsonNode component, String role) {
    if (!component.hasNonNull(role)) {
      return null;
    }
    checkFields(component.path(role), "a " + role, COMPANY_FIELDS);
    JsonNode company = component.path(role);
    if (text(company, "name") instanceof String given && !given.isBlank()) {
      return tidy(given);
    }
    // To name no company means "we make it", but this one is somebody.
    if (company.propertyStream().anyMatch(field -> !field.getKey().equals("name"))) {
      throw new BadDocumentException("%s: a %s has no name; give it one".formatted(name, role));
    }
    return null;
  }

  private Entry entry(JsonNode node) {
    checkFields(node, "a dependency", DEPENDENCY_FIELDS);
    return new Entry(
        reference(node),
        list(node, "dependsOn")
            .map(used -> used.isTextual() ? new Entry(reference(used), List.of()) : entry(used))
            .toList());
  }

  private Composition composition(JsonNode node) {
    checkFields(node, "a composition", COMPOSITION_FIELDS);
    return new Composition(
        Objects.toString(text(node, "aggregate"), "not_specified").strip(),
        list(node, "assemblies").map(this::reference).toList(),
        list(node, "dependencies").map(this::reference).toList(),
        list(node, "vulnerabilities").findAny().isPresent());
  }

  /** The bom-ref that is meant, also where it is written as a BOM-Link to this very document. */
  private String reference(JsonNode node) {
    String written = node.isTextual() ? node.asText() : Objects.toString(text(node, "ref"), "");
    if (!written.startsWith(linkToSelf)) {
      return written;
    }
    try {
      return new URI(written).getFragment();
    } catch (URISyntaxException _) {
      return written.substring(linkToSelf.length());
    }
  }

  private void addServices(JsonNode parent) {
    for (JsonNode service : list(parent, "services").toList()) {
      if (text(service, "bom-ref") instanceof String reference) {
        nonParts.add(reference);
      }
      addServices(service);
    }
  }

  private void checkFields(JsonNode node, String what, Set<String> known) {
    if (!node.isObject()) {
      throw malformed(name, what + " is not a JSON object");
    }
    for (var field : node.properties()) {
      if (!known.contains(field.getKey())) {
        throw malformed(
            name,
            "%s has '%s', which no version up to 1.7 defines; correct it or remove it"
                .formatted(what, field.getKey()));
      }
    }
  }

  private @Nullable String text(JsonNode parent, String field) {
    if (parent.path(field).isContainerNode()) {
      throw malformed(name, "'%s' is not text".formatted(field));
    }
    return parent.hasNonNull(field) ? parent.path(field).asText() : null;
  }

  private Stream<JsonNode> list(JsonNode parent, String field) {
    if (parent.hasNonNull(field) && !parent.path(field).isArray()) {
      throw malformed(name, "'%s' is not a list".formatted(field));
    }
    return parent.path(field).valueStream().filter(each -> !each.isNull());
  }

  private static RuntimeException malformed(String name, String problem) {
    return new BadDocumentException(name + " is not CycloneDX: " + problem);
  }

  private static Set<String> words(String text) {
    return Set.of(text.split(" ", -1));
  }
}
