package org.peerlog.datalog.language.parser;

/**
 * Whether a text is being accepted, or was accepted before. Stored rules are read again from every
 * store, log and backup, and must go on meaning what they meant. So a refusal that is added to the
 * language applies only to new text.
 */
public enum Strictness {
  /** A query, or rules that are to be installed. */
  NEW_TEXT,
  STORED_RULES
}
