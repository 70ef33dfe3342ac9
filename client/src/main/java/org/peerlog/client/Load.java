package org.peerlog.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One streamed write of any size, for {@link PeerClient#load(Load)}. */
public final class Load {
  /** Runs on a thread of its own, and once more if the first node is not the primary. */
  public interface Rows {
    void writeTo(LoadWriter out) throws IOException;
  }

  /**
   * @param phase {@code receiving}, {@code comparing}, {@code checking} or {@code saving}
   * @param total the rows of that phase; 0 if that is not known
   */
  public record Progress(String phase, long done, long total) {}

  private final Rows rows;
  private boolean isDryRun;
  private boolean allowsRemovals;
  private boolean allowsWithdrawals;
  private boolean isForced;
  private Set<Check> skipped = Set.of();
  private @Nullable Long ifVersion;
  private @Nullable Consumer<Progress> onProgress;

  private Load(Rows rows) {
    this.rows = rows;
  }

  public static Load of(Rows rows) {
    return new Load(rows);
  }

  /** Changes nothing, but is reported or refused as the real load would be. */
  @CanIgnoreReturnValue
  public Load dryRun(boolean isOn) {
    isDryRun = isOn;
    return this;
  }

  /** Lets it drop over a tenth of a relation. */
  @CanIgnoreReturnValue
  public Load allowRemovals(boolean isOn) {
    allowsRemovals = isOn;
    return this;
  }

  /** Lets it drop, change or lift a revocation that still counts. */
  @CanIgnoreReturnValue
  public Load allowWithdrawals(boolean isOn) {
    allowsWithdrawals = isOn;
    return this;
  }

  /** Lets rows pass that these checks take for mistakes. */
  @CanIgnoreReturnValue
  public Load skip(Set<Check> checks) {
    skipped = Set.copyOf(checks);
    return this;
  }

  /** Lets it remove what imported documents gave. */
  @CanIgnoreReturnValue
  public Load force(boolean isOn) {
    isForced = isOn;
    return this;
  }

  /** Applies only on top of this version. */
  @CanIgnoreReturnValue
  public Load ifVersion(long version) {
    ifVersion = version;
    return this;
  }

  /** It is told about once a second, on another thread, and never after the load has returned. */
  @CanIgnoreReturnValue
  public Load onProgress(Consumer<Progress> listener) {
    onProgress = listener;
    return this;
  }

  Rows rows() {
    return rows;
  }

  @Nullable Consumer<Progress> listener() {
    return onProgress;
  }

  String parameters() {
    return "dry_run=%s&allow_removals=%s&force=%s".formatted(isDryRun, allowsRemovals, isForced)
        + (allowsWithdrawals ? "&allow_withdrawals=true" : "")
        + (skipped.isEmpty() ? "" : "&skip_check=" + Check.join(skipped))
        + (ifVersion == null ? "" : "&if_version=" + ifVersion);
  }
}
