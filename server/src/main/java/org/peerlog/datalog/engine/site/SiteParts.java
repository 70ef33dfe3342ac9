package org.peerlog.datalog.engine.site;

import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.exchange.Inquiries;
import org.peerlog.datalog.engine.exchange.Outbox;
import org.peerlog.datalog.engine.path.SitePaths;
import org.peerlog.datalog.engine.wire.Route;

/** The parts of a site that its router and its walks connect. */
record SiteParts(
    int node,
    long siteId,
    Directory directory,
    Route route,
    Outbox outbox,
    SitePaths paths,
    Inquiries inquiries) {}
