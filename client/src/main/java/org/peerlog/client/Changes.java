package org.peerlog.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** One write: all of it applies or none, removals first. */
public final class Changes {
  private final Map<String, List<List<?>>> removals = new LinkedHashMap<>();
  private final Map<String, List<List<?>>> additions = new LinkedHashMap<>();
  private final Map<String, String> parameters = new LinkedHashMap<>();
  private @Nullable Long ifVersion;

  @CanIgnoreReturnValue
  public Changes add(String relation, Object... row) {
    return addAll(relation, List.of(List.of(row)));
  }

  @CanIgnoreReturnValue
  public Changes addAll(String relation, Collection<? extends List<?>> rows) {
    additions.computeIfAbsent(relation, _ -> new ArrayList<>()).addAll(rows);
    return this;
  }

  @CanIgnoreReturnValue
  public Changes remove(String relation, Object... row) {
    return removeAll(relation, List.of(List.of(row)));
  }

  @CanIgnoreReturnValue
  public Changes removeAll(String relation, Collection<? extends List<?>> rows) {
    removals.computeIfAbsent(relation, _ -> new ArrayList<>()).addAll(rows);
    return this;
  }

  /** Applies only on top of this version, which makes it safe to send again. */
  @CanIgnoreReturnValue
  public Changes ifVersion(long version) {
    ifVersion = version;
    return this;
  }

  /** Lets it drop, change or lift a revocation that still counts. */
  @CanIgnoreReturnValue
  public Changes allowWithdrawals() {
    parameters.put("allow_withdrawals", "true");
    return this;
  }

  /** Saves what that check would refuse. */
  @CanIgnoreReturnValue
  public Changes skip(Check check) {
    parameters.merge("skip_check", check.toString(), (some, more) -> some + "," + more);
    return this;
  }

  String path() {
    var path = new StringJoiner("&", "/facts?", "").setEmptyValue("/facts");
    parameters.forEach((name, value) -> path.add(name + "=" + value));
    return path.toString();
  }

  Map<String, Object> body() {
    var body = new LinkedHashMap<String, Object>();
    body.put("remove", removals);
    body.put("add", additions);
    if (ifVersion != null) {
      body.put("if_version", ifVersion);
    }
    return body;
  }
}
