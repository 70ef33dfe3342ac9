package org.peerlog.cli.bills;

import static java.util.Objects.requireNonNull;
import static org.peerlog.cli.bills.Document.tidy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.bills.Document.Completeness;
import org.peerlog.cli.bills.Document.Component;
import org.peerlog.cli.bills.Document.Dependency;
import org.peerlog.cli.output.Failure;
import org.spdx.core.InvalidSPDXAnalysisException;
import org.spdx.jacksonstore.JacksonDeSerializer;
import org.spdx.jacksonstore.MultiFormatStore.Format;
import org.spdx.library.ModelCopyManager;
import org.spdx.library.SpdxModelFactory;
import org.spdx.library.model.v2.ExternalSpdxElement;
import org.spdx.library.model.v2.Relationship;
import org.spdx.library.model.v2.SpdxDocument;
import org.spdx.library.model.v2.SpdxElement;
import org.spdx.library.model.v2.SpdxFile;
import org.spdx.library.model.v2.SpdxNoAssertionElement;
import org.spdx.library.model.v2.SpdxNoneElement;
import org.spdx.library.model.v2.SpdxPackage;
import org.spdx.storage.simple.InMemSpdxStore;

/** Reads an SPDX 2 document in JSON. Its packages are parts, and its files are not. */
final class SpdxBill {
  private static final String NAMESPACE = "urn:peerlog:import";
  private static final Set<String> READ_FIELDS =
      Set.of("SPDXID", "name", "versionInfo", "originator", "supplier");
  private static final Set<String> OTHER_FIELDS =
      Set.of(
          ("annotations attributionTexts builtDate checksums comment copyrightText description"
                  + " downloadLocation externalRefs filesAnalyzed hasFiles homepage licenseComments"
                  + " licenseConcluded licenseDeclared licenseInfoFromFiles packageFileName"
                  + " packageVerificationCode primaryPackagePurpose releaseDate sourceInfo summary"
                  + " validUntilDate")
              .split(" ", -1));

  static {
    // The library would otherwise fetch the list of licences from the internet.
    System.setProperty("org.spdx.useJARLicenseInfoOnly", "true");
    SpdxModelFactory.init();
  }

  private final String name;
  private final Map<String, Component> packages = new LinkedHashMap<>();
  private final Set<String> products = new LinkedHashSet<>();
  private final Set<Dependency> links = new LinkedHashSet<>();
  private final Set<String> tools = new HashSet<>();

  /** What goes directly into each package or file. */
  private final Map<String, List<String>> contents = new LinkedHashMap<>();

  private final Set<String> statedEmpty = new HashSet<>();
  private final Set<String> doubted = new HashSet<>();

  private SpdxBill(String name) {
    this.name = name;
  }

  static Document read(String name, ObjectNode json) {
    if (!json.path("spdxVersion").asText().startsWith("SPDX-2.")) {
      throw Failure.badInput(name + " is SPDX, but not of version 2; export it as SPDX 2.3 JSON");
    }
    try {
      return new SpdxBill(name).read(json);
    } catch (InvalidSPDXAnalysisException e) {
      throw Failure.badInput("%s is not valid SPDX: %s".formatted(name, e.getMessage()));
    }
  }

  private Document read(ObjectNode json) throws InvalidSPDXAnalysisException {
    for (JsonNode each : json.path("packages")) {
      each.path("hasFiles")
          .forEach(file -> contentsOf(each.path("SPDXID").asText()).add(file.asText()));
    }
    var store = new InMemSpdxStore();
    var copier = new ModelCopyManager();
    new JacksonDeSerializer(store, copier, Format.JSON).storeDocument(NAMESPACE, billOnly(json));
    List<SpdxElement> elements =
        new ArrayList<>(List.of(new SpdxDocument(store, NAMESPACE, copier, false)));
    for (JsonNode each : json.path("packages")) {
      var part = new SpdxPackage(store, NAMESPACE, each.path("SPDXID").asText(), copier, false);
      packages.put(part.getId(), component(part));
      elements.add(part);
    }
    for (JsonNode each : json.path("files")) {
      elements.add(new SpdxFile(store, NAMESPACE, each.path("SPDXID").asText(), copier, false));
    }
    for (SpdxElement element : elements) {
      for (Relationship relationship : element.getRelationships()) {
        add(element, relationship);
      }
    }
    if (products.isEmpty() && packages.size() == 1) {
      products.addAll(packages.keySet());
    }
    if (products.size() != 1) {
      throw Failure.badInput(
          "%s is an SPDX document that DESCRIBES %d packages; make it describe just the product"
              .formatted(name, products.size()));
    }
    String product = products.iterator().next();
    Set<String> notShipped = notShipped(product);
    links.removeIf(link -> notShipped.contains(link.user()));
    doubted.removeAll(notShipped);
    return new Document(
        name,
        requireNonNull(packages.remove(product)),
        List.of(),
        packages.values().stream().filter(each -> !notShipped.contains(each.reference())).toList(),
        List.copyOf(links),
        packages.values().stream().filter(each -> notShipped.contains(each.reference())).toList(),
        statedEmpty,
        new Completeness(Set.of(), doubted, false, false));
  }

  /** What only builds or tests the product, with all that only those lead to. */
  private Set<String> notShipped(String product) {
    Set<String> ofTools = within(tools);
    Set<String> others = new HashSet<>(contents.keySet());
    others.removeAll(ofTools);
    others.add(product);
    ofTools.removeAll(within(others));
    return ofTools;
  }

  private List<String> contentsOf(String element) {
    return contents.computeIfAbsent(element, _ -> new ArrayList<>());
  }

  /** The elements, and all that goes into them at any depth. */
  private Set<String> within(Set<String> elements) {
    Set<String> found = new HashSet<>(elements);
    var next = new ArrayDeque<>(elements);
    while (next.poll() instanceof String element) {
      contents.getOrDefault(element, List.of()).stream().filter(found::add).forEach(next::add);
    }
    return found;
  }

  /** Without licences and the like, whose mistakes would get a sound bill refused. */
  private ObjectNode billOnly(ObjectNode json) {
    for (JsonNode each : json.path("packages")) {
      if (each instanceof ObjectNode part) {
        part.remove(OTHER_FIELDS).forEachEntry(this::checkIsRead);
      }
    }
    for (String list : List.of("files", "snippets")) {
      for (JsonNode each : json.path(list)) {
        if (each instanceof ObjectNode element) {
          element.retain("SPDXID");
        }
      }
    }
    return json.retain(
        "spdxVersion",
        "documentDescribes",
        "externalDocumentRefs",
        "packages",
        "files",
        "snippets",
        "relationships");
  }

  /** A package whose supplier is misspelt would be taken for the peer's own. */
  private void checkIsRead(String field, JsonNode value) {
    if (!READ_FIELDS.contains(field)) {
      throw Failure.badInput(
          "%s: a package has '%s', which SPDX 2.3 does not define; correct it or remove it"
              .formatted(name, field));
    }
    if (!value.isTextual() && !value.isNull()) {
      throw Failure.badInput("%s: a package's '%s' is not text".formatted(name, field));
    }
  }

  private void add(SpdxElement from, Relationship relationship)
      throws InvalidSPDXAnalysisException {
    SpdxElement to = relationship.getRelatedSpdxElement().orElseThrow();
    switch (relationship.getRelationshipType()) {
      case DESCRIBES -> describe(from, to);
      case DESCRIBED_BY -> describe(to, from);
      case CONTAINS, DEPENDS_ON, STATIC_LINK, DYNAMIC_LINK, HAS_PREREQUISITE -> link(from, to);
      case CONTAINED_BY,
          DEPENDENCY_OF,
          RUNTIME_DEPENDENCY_OF,
          OPTIONAL_DEPENDENCY_OF,
          OPTIONAL_COMPONENT_OF,
          PREREQUISITE_FOR,
          PACKAGE_OF ->
          link(to, from);
      case BUILD_DEPENDENCY_OF,
          DEV_DEPENDENCY_OF,
          TEST_DEPENDENCY_OF,
          PROVIDED_DEPENDENCY_OF,
          BUILD_TOOL_OF,
          DEV_TOOL_OF,
          TEST_TOOL_OF,
          TEST_OF ->
          tools.add(from.getId());
      default -> {} // It says nothing of what is in a part.
    }
  }

  private void describe(SpdxElement document, SpdxElement subject) {
    if (document instanceof SpdxDocument && subject instanceof SpdxPackage) {
      products.add(subject.getId());
    }
  }

  private void link(SpdxElement assembly, SpdxElement part) {
    if (!(assembly instanceof SpdxDocument)) {
      contentsOf(assembly.getId()).add(part.getId());
    }
    if (!(assembly instanceof SpdxPackage)) {
      return;
    }
    switch (part) {
      case SpdxPackage _ -> links.add(new Dependency(assembly.getId(), part.getId()));
      case SpdxNoneElement _ -> statedEmpty.add(assembly.getId());
      case SpdxNoAssertionElement _, ExternalSpdxElement _ -> doubted.add(assembly.getId());
      default -> {} // A file or a snippet.
    }
  }

  private static Component component(SpdxPackage part) throws InvalidSPDXAnalysisException {
    String maker = company(part.getOriginator());
    return new Component(
        tidy(part.getName().orElse("")),
        "",
        part.getVersionInfo().map(Document::tidy).filter(SpdxBill::isKnown).orElse(""),
        "",
        part.getId(),
        maker != null ? maker : company(part.getSupplier()),
        null,
        null,
        "",
        List.of());
  }

  /** The name in {@code Organization: Rivet Co (sales@rivet.example)}. */
  private static @Nullable String company(Optional<String> actor) {
    return actor
        .map(text -> text.replaceFirst("^\\s*(Organization|Person):", ""))
        .map(text -> tidy(text.replaceFirst("(?<=\\S) *\\(([^()@]*@[^()]*)?\\)\\s*$", "")))
        .filter(SpdxBill::isKnown)
        .orElse(null);
  }

  private static boolean isKnown(String value) {
    return !value.isEmpty() && !value.equals("NOASSERTION");
  }
}
