package org.peerlog.supply.sbom;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.sbom.Document.tidy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.supply.bills.Edition;
import org.peerlog.supply.sbom.Document.Completeness;
import org.peerlog.supply.sbom.Document.Component;
import org.peerlog.supply.sbom.Document.Dependency;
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
import org.spdx.library.model.v2.enumerations.RelationshipType;
import org.spdx.storage.simple.InMemSpdxStore;

/** Reads an SPDX 2 document in JSON. Its packages are parts, and its files are not. */
final class SpdxBill {
  private record Link(String from, RelationshipType kind, String to) {}

  private static final String DOCUMENT = "SPDXRef-DOCUMENT";
  private static final String NONE = "NONE";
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
  private final SpdxLinks links = new SpdxLinks(packages.keySet());
  private final Set<String> statedEmpty = new HashSet<>();

  private SpdxBill(String name) {
    this.name = name;
  }

  static Document read(String name, ObjectNode json) {
    if (!json.path("spdxVersion").asText().startsWith("SPDX-2.")) {
      throw new BadDocumentException(
          name + " is SPDX, but not of version 2; export it as SPDX 2.3 JSON");
    }
    try {
      return new SpdxBill(name).read(json);
    } catch (InvalidSPDXAnalysisException e) {
      throw new BadDocumentException("%s is not valid SPDX: %s".formatted(name, e.getMessage()));
    }
  }

  private Document read(ObjectNode json) throws InvalidSPDXAnalysisException {
    // Each version of an SPDX document has another namespace, so only their times give an order.
    var edition = new Edition(null, Document.time(json.at("/creationInfo/created").asText()));
    List<Link> setAside = takeLinksFromOtherDocuments(json);
    for (JsonNode each : json.path("packages")) {
      each.path("hasFiles")
          .forEach(
              file ->
                  setAside.add(
                      new Link(idOf(each), RelationshipType.CONTAINS, ownOrUnknown(file))));
    }
    for (JsonNode each : json.path("snippets")) {
      setAside.add(
          new Link(each.path("snippetFromFile").asText(), RelationshipType.CONTAINS, idOf(each)));
    }
    var store = new InMemSpdxStore();
    var copier = new ModelCopyManager();
    new JacksonDeSerializer(store, copier, Format.JSON).storeDocument(NAMESPACE, billOnly(json));
    List<SpdxElement> elements =
        new ArrayList<>(List.of(new SpdxDocument(store, NAMESPACE, copier, false)));
    for (JsonNode each : json.path("packages")) {
      var part = new SpdxPackage(store, NAMESPACE, idOf(each), copier, false);
      packages.put(part.getId(), component(part));
      elements.add(part);
    }
    for (JsonNode each : json.path("files")) {
      elements.add(new SpdxFile(store, NAMESPACE, idOf(each), copier, false));
    }
    for (SpdxElement element : elements) {
      for (Relationship relationship : element.getRelationships()) {
        add(
            new Link(
                element.getId(),
                relationship.getRelationshipType(),
                idOf(relationship.getRelatedSpdxElement().orElseThrow())));
      }
    }
    setAside.forEach(this::add);
    if (products.isEmpty() && packages.size() == 1) {
      products.addAll(packages.keySet());
    }
    if (products.size() != 1) {
      throw new BadDocumentException(
          "%s is an SPDX document that DESCRIBES %d packages; make it describe just the product"
              .formatted(name, products.size()));
    }
    String product = products.iterator().next();
    Set<String> notShipped = links.finish(product);
    List<Dependency> dependencies = new ArrayList<>();
    Set<String> doubted = new HashSet<>();
    for (String assembly : packages.keySet()) {
      for (String part :
          notShipped.contains(assembly) ? Set.<String>of() : links.partsOf(assembly)) {
        if (part.equals(SpdxLinks.UNKNOWN)) {
          doubted.add(assembly);
        } else {
          dependencies.add(new Dependency(assembly, part));
        }
      }
    }
    return new Document(
        name,
        edition,
        requireNonNull(packages.remove(product)),
        null,
        null,
        packages.values().stream().filter(each -> !notShipped.contains(each.reference())).toList(),
        dependencies,
        packages.values().stream().filter(each -> notShipped.contains(each.reference())).toList(),
        statedEmpty,
        new Completeness(Set.of(), doubted, false, false));
  }

  private static String ownOrUnknown(JsonNode id) {
    return id.asText().startsWith("DocumentRef-") ? SpdxLinks.UNKNOWN : id.asText();
  }

  /** SPDX allows them, but the library can't hold them. */
  private List<Link> takeLinksFromOtherDocuments(ObjectNode json) {
    List<Link> taken = new ArrayList<>();
    ArrayNode others = json.arrayNode();
    for (JsonNode each : json.path("relationships")) {
      if (!each.path("spdxElementId").asText().startsWith("DocumentRef-")) {
        others.add(each);
        continue;
      }
      String kind = each.path("relationshipType").asText();
      try {
        taken.add(
            new Link(
                SpdxLinks.UNKNOWN,
                RelationshipType.valueOf(kind),
                ownOrUnknown(each.path("relatedSpdxElement"))));
      } catch (IllegalArgumentException _) {
        throw new BadDocumentException(
            "%s is not valid SPDX: '%s' is no relationship".formatted(name, kind));
      }
    }
    if (!taken.isEmpty()) {
      json.set("relationships", others);
    }
    return taken;
  }

  private static String idOf(JsonNode element) {
    return element.path("SPDXID").asText();
  }

  private static String idOf(SpdxElement element) {
    return switch (element) {
      case SpdxNoneElement _ -> NONE;
      case SpdxNoAssertionElement _, ExternalSpdxElement _ -> SpdxLinks.UNKNOWN;
      default -> element.getId();
    };
  }

  /** Without licences and the like, whose mistakes would get a sound bill refused. */
  private ObjectNode billOnly(ObjectNode json) {
    for (JsonNode each : json.path("packages")) {
      if (each instanceof ObjectNode part) {
        part.remove(OTHER_FIELDS).forEachEntry(this::checkIsRead);
        Stream.of("originator", "supplier")
            .filter(role -> part.path(role).isNull())
            .forEach(role -> part.put(role, SpdxLinks.UNKNOWN));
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
      throw new BadDocumentException(
          "%s: a package has '%s', which SPDX 2.3 does not define; correct it or remove it"
              .formatted(name, field));
    }
    if (!value.isTextual() && !value.isNull()) {
      throw new BadDocumentException("%s: a package's '%s' is not text".formatted(name, field));
    }
  }

  private void add(Link link) {
    if (link.to.equals(NONE)) {
      // To depend on nothing, say, is not to be empty.
      if (link.kind == RelationshipType.CONTAINS) {
        statedEmpty.add(link.from);
      }
      return;
    }
    switch (link.kind) {
      case DESCRIBES -> describe(link.from, link.to);
      case DESCRIBED_BY -> describe(link.to, link.from);
      case CONTAINS -> link(link.from, link.to, links::contains);
      case CONTAINED_BY -> link(link.to, link.from, links::contains);
      case DEPENDS_ON, STATIC_LINK, DYNAMIC_LINK, HAS_PREREQUISITE ->
          link(link.from, link.to, links::uses);
      case DEPENDENCY_OF,
          RUNTIME_DEPENDENCY_OF,
          OPTIONAL_DEPENDENCY_OF,
          OPTIONAL_COMPONENT_OF,
          PREREQUISITE_FOR,
          PACKAGE_OF ->
          link(link.to, link.from, links::uses);
      case BUILD_DEPENDENCY_OF,
          DEV_DEPENDENCY_OF,
          TEST_DEPENDENCY_OF,
          PROVIDED_DEPENDENCY_OF,
          BUILD_TOOL_OF,
          DEV_TOOL_OF,
          TEST_TOOL_OF,
          TEST_OF ->
          links.addTool(link.from, link.to);
      default -> {} // It says nothing of what is in a part.
    }
  }

  private void describe(String document, String subject) {
    if (document.equals(DOCUMENT) && packages.containsKey(subject)) {
      products.add(subject);
    }
  }

  private void link(String assembly, String part, BiConsumer<String, String> how) {
    if (!List.of(DOCUMENT, SpdxLinks.UNKNOWN).contains(assembly)) {
      how.accept(assembly, part);
    }
  }

  private static Component component(SpdxPackage part) throws InvalidSPDXAnalysisException {
    String originator = company(part.getOriginator());
    String maker = originator != null ? originator : company(part.getSupplier());
    return new Component(
        tidy(part.getName().orElse("")),
        "",
        part.getVersionInfo().map(Document::tidy).filter(SpdxBill::isKnown).orElse(""),
        "",
        part.getId(),
        maker,
        null,
        maker == null && (part.getOriginator().isPresent() || part.getSupplier().isPresent()),
        /* hasItsOwnDocument= */ false,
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
