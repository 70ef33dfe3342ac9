package org.peerlog.supply.feed;

/** What a section of a load may tell the node's checks about its file. */
public final class SectionOptions {
  /** What to do with lines of a bill that have the same assembly, part and supplier. */
  public static final String REPEATED = "repeated";

  public static final String SUM = "sum";
  public static final String ONE = "one";
  public static final String REFUSE = "refuse";

  /** The unit of the quantities in a section of a bill. Without it, they count pieces. */
  public static final String UNIT = "unit";

  /**
   * An assembly in whose bill the file ends with no line break, as one that was cut short does. Its
   * section has no rows, and follows the file's others.
   */
  public static final String ENDS_INSIDE = "ends_inside";

  /** Beside {@link #ENDS_INSIDE}: the file has levels, so it could go on in no other bill. */
  public static final String INDENTED = "indented";

  /**
   * The buyer's numbers in the file's lists of parts, assemblies, revocations and lines that are
   * not members', each followed by one under which that part may be bought, with tabs between them
   * all. Its section has no rows. Bills and lists that are read with a table of parts have one even
   * if it is empty.
   */
  public static final String RENUMBERED = "renumbered";

  /**
   * The certificates or waivers that a file has left out and that may have been withdrawn, with
   * tabs between them. Each has a line for each of its first two columns, and one for its last day,
   * which may be blank. A fourth line may have {@link #SURELY_WITHDRAWN}.
   */
  public static final String LEFT_OUT = "left_out";

  /** Marks a row that its file calls revoked, withdrawn or suspended. */
  public static final String SURELY_WITHDRAWN = "withdrawn";

  /** Likewise the declarations, each with a line for its part, its maker and its topic. */
  public static final String LEFT_OUT_DECLARATIONS = "left_out_declarations";

  /** The first fields of the lines that were taken for titles, but could be rows, between tabs. */
  public static final String TITLES = "titles";

  private SectionOptions() {}
}
