package org.peerlog.datalog.value;

/** Bytes that do not follow the format that they claim to. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String problem) {
    super(problem);
  }
}
