package org.peerlog.peer.store.load;

/**
 * How a load divides its work.
 *
 * @param sortBytes the most heap for rows that have not been sorted into a run yet
 * @param mergedRuns the most runs that are read at once
 * @param entryBytes a difference that takes more to save, by {@link
 *     org.peerlog.datalog.store.Write#bytesToSave}, goes in parts
 * @param partBytes about what each of those takes to save
 */
public record LoadLimits(long sortBytes, int mergedRuns, long entryBytes, long partBytes) {
  public static final LoadLimits DEFAULTS = new LoadLimits(24 << 20, 128, 64 << 20, 16 << 20);
}
