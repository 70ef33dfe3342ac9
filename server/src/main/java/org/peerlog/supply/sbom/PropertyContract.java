package org.peerlog.supply.sbom;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.supply.feed.UnitNames;

/**
 * Reads a component's quantity and unit from its CycloneDX properties, and accounts for all the
 * other properties of one import's documents.
 *
 * <p>Invariant: each is read, is empty, is a generator's own record, is ignored by the user, or
 * stops the import. CycloneDX gives a property no meaning, so only its author knows whether it is a
 * quantity, or a second source that an audit must reach.
 */
public final class PropertyContract {
  record Property(String name, String value) {}

  /** Where a property first stands, and its first few values. */
  private record Unknown(String place, Set<String> values) {}

  /** It is in CycloneDX's own list of properties for hardware. */
  private static final String STANDARD = "cdx:device:quantity";

  private static final Predicate<String> OF_A_LINE =
      matching("((.*:)?(erp|mrp|plm|bom|device|component|line):)?(quantity|qty)");

  /** No namespace covers such a name, since it may be the line's quantity or a warehouse's. */
  private static final Predicate<String> LIKE_A_QUANTITY = matching("(.*[-:_. ])?(quantity|qty)");

  /** The unit in {@code erp:weight:unit} is not that of the quantity. */
  private static final Predicate<String> OF_ANOTHER_MEASURE =
      matching(
          ".*(weight|mass|length|width|height|depth|size|dimensions?|volume|price|cost|time):.*");

  /**
   * Registered in CycloneDX's taxonomy for what scanners of software record, or to identify a
   * device. {@code cdx:device:bom} is not among them, since it points to another bill.
   */
  private static final Predicate<String> OF_A_GENERATOR =
      matching(
          "(syft|aquasecurity|gitlab|snyk|sonatype):.+|cdx:(?!device:).+:.+|cdx:reproducible"
              + "|cdx:device:(function|location|deviceType|serialNumber|sku|lotNumber"
              + "|prodTimestamp|macAddress|(certifications|gs1):.+)");

  private static final int MOST_VALUES = 3;

  private final List<String> quantities;
  private final List<String> ignored;
  private final Map<String, Unknown> unknown = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /**
   * @param quantities the properties that the user calls a line's quantity
   * @param ignored those that the user says do not matter, and namespaces such as {@code erp:*}
   */
  public PropertyContract(List<String> quantities, List<String> ignored) {
    if (ignored.contains("*")) {
      throw new BadDocumentException(
          "--ignore-property may not be *, since a new property could change an audit unseen");
    }
    this.quantities = quantities;
    this.ignored = ignored;
  }

  /**
   * Notes those that are not accounted for.
   *
   * @param place their document or component, as a message names it
   */
  void inspect(String place, List<Property> properties) {
    for (Property each : properties) {
      if (!each.value.isEmpty() && !isRead(each.name) && !isPassedOver(each.name)) {
        Set<String> values =
            unknown.computeIfAbsent(each.name, _ -> new Unknown(place, new LinkedHashSet<>()))
                .values;
        if (values.size() < MOST_VALUES) {
          values.add("\"%.40s\"".formatted(each.value));
        }
      }
    }
  }

  /** One refusal has them all, so that the import stops only once. */
  void refuseUnknown() {
    if (unknown.isEmpty()) {
      return;
    }
    var message = new StringBuilder("nothing was imported, since some properties are not read:\n");
    unknown.forEach(
        (name, first) ->
            message.append(
                "%s has '%s', with values such as %s\n"
                    .formatted(first.place, name, String.join(", ", first.values))));
    message.append(
        "If one says how many go into an assembly, give --quantity PROPERTY. If one names another"
            + " part that may be fitted, list that as a component. To ignore them all, add:\n");
    throw new BadDocumentException(
        message
            + unknown.keySet().stream()
                .map(name -> "--ignore-property='%s'".formatted(name.replace("'", "'\\''")))
                .collect(joining(" ")));
  }

  /** Several that differ are joined, and so are no number. */
  @Nullable String quantity(List<Property> properties) {
    for (Predicate<String> isRead :
        List.<Predicate<String>>of(STANDARD::equalsIgnoreCase, this::isChosen, OF_A_LINE)) {
      List<String> values =
          properties.stream()
              .filter(each -> isQuantity(each.name) && isRead.test(each.name))
              .map(Property::value)
              .distinct()
              .toList();
      if (!values.isEmpty()) {
        return String.join(" and ", values);
      }
    }
    return null;
  }

  /** CycloneDX has no field for it, so tools use a property of their own, like {@code erp:uom}. */
  String unit(String place, List<Property> properties) {
    List<String> units =
        properties.stream()
            .filter(each -> isUnit(each.name) && !each.value.isEmpty())
            .map(Property::value)
            .toList();
    if (units.stream().map(UnitNames::canonical).distinct().count() > 1) {
      throw new BadDocumentException(
          "%s has properties that give the units %s; name all but that of its quantity with --ignore-property"
              .formatted(place, String.join(" and ", units)));
    }
    return units.isEmpty() ? "" : units.getFirst();
  }

  private boolean isRead(String name) {
    return isQuantity(name) || isUnit(name);
  }

  private boolean isQuantity(String name) {
    return isChosen(name) || (OF_A_LINE.test(name) && !isIgnoredByName(name));
  }

  private boolean isChosen(String name) {
    return quantities.stream().anyMatch(name::equalsIgnoreCase);
  }

  /**
   * Only beside a line's quantity, or in a namespace of one word. {@code erp:stock:uom} is neither.
   */
  private boolean isUnit(String name) {
    String namespace = name.substring(0, name.lastIndexOf(':') + 1);
    boolean isOfALine =
        OF_A_LINE.test(namespace + "quantity")
            || quantities.stream()
                .anyMatch(each -> each.equalsIgnoreCase(namespace + localName(each)))
            || (name.indexOf(':') == name.lastIndexOf(':') && !isInIgnoredNamespace(name));
    return isOfALine
        && !isIgnoredByName(name)
        && !OF_ANOTHER_MEASURE.test(name)
        && !UnitNames.candidates(List.of(localName(name))).isEmpty();
  }

  private boolean isPassedOver(String name) {
    return isIgnoredByName(name)
        || ((OF_A_GENERATOR.test(name) || isInIgnoredNamespace(name))
            && !LIKE_A_QUANTITY.test(name));
  }

  private boolean isIgnoredByName(String name) {
    return ignored.stream().anyMatch(name::equalsIgnoreCase);
  }

  private boolean isInIgnoredNamespace(String name) {
    return ignored.stream()
        .anyMatch(
            each -> each.endsWith(":*") && name.regionMatches(true, 0, each, 0, each.length() - 1));
  }

  private static String localName(String name) {
    return name.substring(name.lastIndexOf(':') + 1);
  }

  private static Predicate<String> matching(String regex) {
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE).asMatchPredicate();
  }
}
