package org.peerlog.supply.form;

import java.util.Locale;

/** Why a part does not pass. A row's {@code Reasons} has the code of each that applies. */
public enum Reason {
  EXPIRED,
  REVOKED,
  NOT_YET_VALID,
  NO_CERTIFICATE,
  STANDARD_NOT_ACCEPTED,
  NOT_LISTED,
  /** The maker's own rules give a status that the standard ones do not have. */
  MAKER_OBJECTS,
  NON_MEMBER,
  NOT_VOUCHED_FOR,
  MADE_AND_BOUGHT,
  BILL_CHANGES,
  UNFORESEEN,
  MEMBER_IN_OUTSIDE(true),
  NO_EVIDENCE(true),
  CONFLICTING_EVIDENCE(true),
  NO_BILL(true),
  OUTDATED_BILL(true),
  UNREAD_BILL(true),
  UNREACHED_LINE(true),
  LOOP(true),
  NO_PRODUCT(true),
  /** Goes with each reason that may hide other findings, so that no client need list those. */
  UNKNOWN_CONTENTS(true);

  private final boolean hidesContents;
  private final String code = name().toLowerCase(Locale.ROOT);

  Reason() {
    this(false);
  }

  Reason(boolean hidesContents) {
    this.hidesContents = hidesContents;
  }

  /** Whether the part may contain something that the audit has not seen. */
  public boolean hidesContents() {
    return hidesContents;
  }

  /** Whether it names a doubt about members' bills, as {@link #UNKNOWN_CONTENTS} does not. */
  boolean isGapInBills() {
    return hidesContents && this != UNKNOWN_CONTENTS;
  }

  public String code() {
    return code;
  }

  Fault saying(String words) {
    return new Fault(this, words);
  }

  /** A reason, and its words for a person. No code reads those. */
  record Fault(Reason reason, String words) {}
}
