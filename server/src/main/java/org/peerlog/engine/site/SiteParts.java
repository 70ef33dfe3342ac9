package org.peerlog.engine.site;

import org.peerlog.directory.Directory;
import org.peerlog.engine.exchange.Inquiries;
import org.peerlog.engine.exchange.Outbox;
import org.peerlog.engine.path.SitePaths;
import org.peerlog.engine.wire.Route;

/** The parts of a site that its router and its walks connect. */
record SiteParts(
    int node,
    long siteId,
    Directory directory,
    Route route,
    Outbox outbox,
    SitePaths paths,
    Inquiries inquiries) {}
