package org.peerlog.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.cyclonedx.model.Composition.Aggregate.COMPLETE;
import static org.cyclonedx.model.Composition.Aggregate.NOT_SPECIFIED;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.cyclonedx.exception.ParseException;
import org.cyclonedx.model.Bom;
import org.cyclonedx.model.BomReference;
import org.cyclonedx.model.Component;
import org.cyclonedx.model.Composition;
import org.cyclonedx.model.Dependency;
import org.cyclonedx.model.Service;
import org.cyclonedx.parsers.JsonParser;
import org.cyclonedx.parsers.XmlParser;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;

/** One CycloneDX document, with its references resolved and the parser's quirks hidden. */
final class CycloneDxDocument {
  /** The library would keep the last of two equal keys, and only the first of two documents. */
  private static final JsonMapper STRICT_JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /** Such as {@code <components/>}, which the library fails on or takes for a list of one. */
  private static final Pattern EMPTY_XML_LIST =
      Pattern.compile("<((?:\\w+:)?\\w+s)\\s*(?:/>|>(?:\\s++|<!--[^>]*-->)*+</\\1\\s*>)");

  private final String name;
  private final Bom bom;
  private final Set<String> services = new HashSet<>();

  private CycloneDxDocument(String name, Bom bom) {
    this.name = name;
    this.bom = bom;
    addServices(bom.getServices());
  }

  /** Reads JSON or XML. */
  static CycloneDxDocument parse(String name, String text) {
    String document = text.replaceFirst("^\uFEFF", "").strip();
    boolean isXml = document.startsWith("<");
    try {
      if (!isXml && !STRICT_JSON.readTree(document).isObject()) {
        throw Failure.badInput(name + " is not CycloneDX: it is not a JSON object");
      }
      Bom bom =
          isXml
              ? new XmlParser()
                  .parse(EMPTY_XML_LIST.matcher(document).replaceAll("").getBytes(UTF_8))
              : new JsonParser().parse(document.getBytes(UTF_8));
      return new CycloneDxDocument(name, bom);
    } catch (ParseException | JsonProcessingException e) {
      String problem =
          String.valueOf(e.getCause() == null ? e.getMessage() : e.getCause().getMessage());
      throw Failure.badInput(name + " is not CycloneDX: " + problem.lines().findFirst().orElse(""));
    }
  }

  String name() {
    return name;
  }

  Component product() {
    Component product = bom.getMetadata() == null ? null : bom.getMetadata().getComponent();
    if (product == null) {
      throw Failure.badInput(
          name + " does not say which product it describes; add metadata.component");
    }
    return product;
  }

  /** Those at the top level. */
  List<Component> components() {
    return each(bom.getComponents()).toList();
  }

  List<Component> componentsOf(Component assembly) {
    return each(assembly.getComponents()).toList();
  }

  List<Dependency> dependencies() {
    return each(bom.getDependencies()).toList();
  }

  List<Dependency> dependenciesOf(Dependency user) {
    return each(user.getDependencies()).toList();
  }

  boolean isService(String reference) {
    return services.contains(reference);
  }

  /** The bom-ref that is meant, also where it is written as a BOM-Link to this very document. */
  String resolve(BomReference reference) {
    String written = Objects.toString(reference.getRef(), "");
    String serial = Objects.toString(bom.getSerialNumber(), "").replaceFirst("^urn:uuid:", "");
    if (written.startsWith("urn:cdx:%s/%d#".formatted(serial, bom.getVersion()))) {
      try {
        return new URI(written).getFragment();
      } catch (URISyntaxException _) {
        return written.substring(written.indexOf('#') + 1);
      }
    }
    return written;
  }

  /**
   * The components that contain nothing, if no link says otherwise. In CycloneDX silence means
   * "unknown". "None" takes an empty entry in {@code dependencies} or a complete composition.
   */
  List<String> statedEmpty() {
    return Stream.concat(
            dependencies().stream()
                .filter(entry -> dependenciesOf(entry).isEmpty())
                .map(this::resolve),
            calledComplete().stream())
        .toList();
  }

  List<String> calledComplete() {
    return each(bom.getCompositions())
        .filter(composition -> composition.getAggregate() == COMPLETE)
        .flatMap(CycloneDxDocument::subjects)
        .map(this::resolve)
        .toList();
  }

  /** A VEX does. It may list only the components that are affected, and look just like a bill. */
  boolean reportsVulnerabilities() {
    return each(bom.getVulnerabilities()).findAny().isPresent();
  }

  /** The references, other than to services, whose contents are called incomplete or unknown. */
  List<String> doubted() {
    return doubts()
        .flatMap(CycloneDxDocument::subjects)
        .map(this::resolve)
        .filter(reference -> !isService(reference))
        .toList();
  }

  /** Whether it calls something incomplete or unknown without saying what. */
  boolean hasGeneralDoubt() {
    return doubts()
        .anyMatch(
            doubt ->
                subjects(doubt).findAny().isEmpty()
                    && each(doubt.getVulnerabilities()).findAny().isEmpty());
  }

  private Stream<Composition> doubts() {
    return each(bom.getCompositions())
        .filter(each -> each.getAggregate() != null)
        .filter(each -> each.getAggregate() != COMPLETE && each.getAggregate() != NOT_SPECIFIED);
  }

  private static Stream<BomReference> subjects(Composition composition) {
    return Stream.concat(each(composition.getAssemblies()), each(composition.getDependencies()));
  }

  private void addServices(@Nullable List<Service> list) {
    for (Service service : each(list).toList()) {
      if (service.getBomRef() != null) {
        services.add(service.getBomRef());
      }
      addServices(service.getServices());
    }
  }

  private static <T> Stream<T> each(@Nullable List<T> list) {
    return list == null ? Stream.empty() : list.stream().filter(Objects::nonNull);
  }
}
