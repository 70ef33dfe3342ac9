package org.peerlog.peer.config;

/** Something that an operator must put right. The message says where, what and how. */
public final class ConfigException extends RuntimeException {
  public ConfigException(String problem) {
    super(problem);
  }

  public ConfigException(String problem, Throwable cause) {
    super(problem, cause);
  }
}
