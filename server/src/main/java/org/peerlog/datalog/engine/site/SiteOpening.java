package org.peerlog.datalog.engine.site;

import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Terms;

/**
 * What a site is opened with.
 *
 * @param terms of a query whose origin is in the directory
 * @param versions shared with the sites of the query's other attempts on this node
 */
public record SiteOpening(Message.Opening first, Terms terms, FirstVersions versions) {}
