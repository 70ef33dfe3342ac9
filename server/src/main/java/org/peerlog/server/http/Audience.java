package org.peerlog.server.http;

import org.peerlog.peer.access.Role;

/** Whose tokens a route takes. The owner is in every audience. */
enum Audience {
  ANY,
  AUDITOR,
  LOADER,
  OWNER;

  boolean includes(Role role) {
    return switch (role) {
      case OWNER -> true;
      case AUDITOR -> this == ANY || this == AUDITOR;
      case LOADER -> this == ANY || this == LOADER;
    };
  }
}
