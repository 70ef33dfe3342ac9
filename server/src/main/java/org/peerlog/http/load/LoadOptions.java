package org.peerlog.http.load;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.peerlog.http.exchange.Refusal;

/**
 * The parameters in a load's address.
 *
 * @param id the client's name for the load, by which it finds its progress
 * @param guardsATenth whether it needs {@code allowsRemovals} to drop over a tenth of a relation
 */
public record LoadOptions(
    OptionalLong ifVersion,
    boolean isDryRun,
    boolean allowsRemovals,
    boolean isForced,
    String id,
    boolean guardsATenth) {
  private static final String FLAG = "true|false";
  private static final Map<String, String> FORMS =
      Map.of(
          "if_version", "[0-9]{1,18}",
          "dry_run", FLAG,
          "allow_removals", FLAG,
          "force", FLAG,
          "id", "[\\w-]{1,64}");

  /**
   * A misspelt parameter must not turn a dry run, or a write with a condition, into a plain one.
   */
  static LoadOptions of(@Nullable String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String each : query == null || query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] pair = each.split("=", 2);
      String form = FORMS.get(pair[0]);
      if (form == null
          || pair.length < 2
          || !pair[1].matches(form)
          || parameters.put(pair[0], pair[1]) != null) {
        throw Refusal.invalid(
                "the only parameters here are dry_run=true, if_version=7, allow_removals=true,"
                    + " force=true and id=NAME, each at most once")
            .with("rows", 0);
      }
    }
    String version = parameters.get("if_version");
    return new LoadOptions(
        version == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(version)),
        Boolean.parseBoolean(parameters.get("dry_run")),
        Boolean.parseBoolean(parameters.get("allow_removals")),
        Boolean.parseBoolean(parameters.get("force")),
        parameters.getOrDefault("id", ""),
        true);
  }

  LoadOptions removingAnyShare() {
    return new LoadOptions(ifVersion, isDryRun, allowsRemovals, isForced, id, false);
  }
}
