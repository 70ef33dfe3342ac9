package org.peerlog.supply.gate;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;

/**
 * The parameters in a load's address.
 *
 * @param allowsWithdrawals whether it may drop or lift a revocation that still counts
 * @param isForced whether it may remove what imported documents gave
 * @param id the client's name for the load, by which it finds its progress
 */
public record LoadOptions(
    OptionalLong ifVersion,
    boolean isDryRun,
    boolean allowsRemovals,
    boolean allowsWithdrawals,
    boolean isForced,
    Set<Check> skipped,
    String id,
    WayIn way) {
  private static final String FLAG = "true|false";
  private static final Map<String, String> FORMS =
      Map.of(
          "if_version",
          "[0-9]{1,18}",
          "dry_run",
          FLAG,
          "allow_removals",
          FLAG,
          "allow_withdrawals",
          FLAG,
          "force",
          FLAG,
          "skip_check",
          "[a-z,]{1,200}",
          "id",
          "[\\w-]{1,64}");

  /**
   * A misspelt parameter must not turn a dry run, or a write with a condition, into a plain one.
   */
  public static LoadOptions of(@Nullable String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String each : query == null || query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] pair = each.replaceAll("%2[Cc]", ",").split("=", 2);
      String form = FORMS.get(pair[0]);
      if (form == null
          || pair.length < 2
          || !pair[1].matches(form)
          || parameters.put(pair[0], pair[1]) != null) {
        throw new WriteRefusedException(
            "the only parameters here are dry_run=true, if_version=7, allow_removals=true,"
                + " allow_withdrawals=true, force=true, skip_check=NAME,NAME and id=NAME, each at"
                + " most once");
      }
    }
    String version = parameters.get("if_version");
    return new LoadOptions(
        version == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(version)),
        Boolean.parseBoolean(parameters.get("dry_run")),
        Boolean.parseBoolean(parameters.get("allow_removals")),
        Boolean.parseBoolean(parameters.get("allow_withdrawals")),
        Boolean.parseBoolean(parameters.get("force")),
        checks(parameters.get("skip_check")),
        parameters.getOrDefault("id", ""),
        WayIn.SECTIONS);
  }

  public static Set<Check> checks(@Nullable String names) {
    try {
      return names == null
          ? Set.of()
          : Stream.of(names.split(",", -1)).map(Check::named).collect(toSet());
    } catch (IllegalArgumentException e) {
      throw new WriteRefusedException("skip_check: " + e.getMessage());
    }
  }

  /** An import has these two in its body, and may skip checks there too. */
  public static LoadOptions ofImport(boolean isDryRun, boolean isForced, Set<Check> skipped) {
    return new LoadOptions(
        OptionalLong.empty(),
        isDryRun,
        false,
        skipped.contains(Check.REVOCATIONS),
        isForced,
        skipped,
        "",
        WayIn.IMPORT);
  }

  /** For a request that may have its condition in its body. */
  public LoadOptions by(WayIn other, OptionalLong inBody) {
    OptionalLong version = inBody.isPresent() ? inBody : ifVersion;
    return new LoadOptions(
        version, isDryRun, allowsRemovals, allowsWithdrawals, isForced, skipped, id, other);
  }

  public LoadOptions by(WayIn other) {
    return by(other, ifVersion);
  }
}
