/**
 * The commands for founding, joining and leaving a consortium; docs/membership.md tells the story.
 */
package org.peerlog.cli.membership;
