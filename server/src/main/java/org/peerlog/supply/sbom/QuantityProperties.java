package org.peerlog.supply.sbom;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a component's quantity among its CycloneDX properties. One under an unknown prefix may be
 * the line's or a warehouse's, so the user must say which.
 *
 * @param chosen the properties that the user calls a line's quantity
 * @param ignored those that the user says are not
 */
public record QuantityProperties(List<String> chosen, List<String> ignored) {
  /** It is in CycloneDX's own list of properties for hardware. */
  private static final String STANDARD = "cdx:device:quantity";

  private static final Predicate<String> OF_A_LINE =
      Pattern.compile("(?i)((.*:)?(erp|mrp|plm|bom|device|component|line):)?(quantity|qty)")
          .asMatchPredicate();
  private static final Predicate<String> OF_ANYTHING =
      Pattern.compile("(?i)(.*[-:_. ])?(quantity|qty)").asMatchPredicate();

  boolean mayBeOne(String property) {
    return isChosen(property)
        || (OF_ANYTHING.test(property) && ignored.stream().noneMatch(property::equalsIgnoreCase));
  }

  private boolean isChosen(String property) {
    return chosen.stream().anyMatch(property::equalsIgnoreCase);
  }

  /**
   * Several that differ are joined, and so are no number.
   *
   * @param component as a message names it
   * @param properties the names and values of those that {@link #mayBeOne}
   */
  @Nullable String of(String component, List<Map.Entry<String, String>> properties) {
    for (Predicate<String> isRead :
        List.<Predicate<String>>of(STANDARD::equalsIgnoreCase, this::isChosen, OF_A_LINE)) {
      List<String> values =
          properties.stream()
              .filter(each -> isRead.test(each.getKey()))
              .map(Map.Entry::getValue)
              .distinct()
              .toList();
      if (!values.isEmpty()) {
        return String.join(" and ", values);
      }
    }
    for (Map.Entry<String, String> unread : properties) {
      if (!unread.getValue().matches("|1(\\.0*)?")) {
        throw new BadDocumentException(
            ("%s has %s = %s, which may or may not be how many go into its assembly. If it is, give"
                    + " --quantity '%2$s'; if not, give --not-quantity '%2$s'")
                .formatted(component, unread.getKey(), unread.getValue()));
      }
    }
    return null;
  }
}
