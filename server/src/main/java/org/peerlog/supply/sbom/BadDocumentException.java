package org.peerlog.supply.sbom;

/** A document is malformed or ambiguous. The message says where, and how to mend it. */
public final class BadDocumentException extends RuntimeException {
  BadDocumentException(String message) {
    super(message, null, false, false);
  }
}
