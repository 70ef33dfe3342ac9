package org.peerlog.acceptance.console;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Download;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.AriaRole;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The console as its user sees it. It notes whatever a page should never do. */
final class ConsolePage {
  private final Page page;
  private final URI node;
  private final List<String> misdeeds = new ArrayList<>();

  ConsolePage(Page page, URI node) {
    this.page = page;
    this.node = node;
    page.onPageError(error -> misdeeds.add("threw " + error));
    page.onDialog(
        dialog -> {
          misdeeds.add("opened a dialog: " + dialog.message());
          dialog.dismiss();
        });
    page.onConsoleMessage(
        message -> {
          if (message.text().contains("Content Security Policy")) {
            misdeeds.add(message.text());
          }
        });
    page.onRequest(
        request -> {
          if (!request.url().startsWith(node.toString()) || request.url().contains("token=")) {
            misdeeds.add("fetched " + request.url());
          }
        });
  }

  Page page() {
    return page;
  }

  List<String> misdeeds() {
    return misdeeds;
  }

  void open(String fragment) {
    page.navigate(node.resolve("/#" + fragment).toString());
  }

  void goTo(String view) {
    page.getByRole(AriaRole.LINK, new Page.GetByRoleOptions().setName(view).setExact(true)).click();
  }

  Locator button(String name) {
    return page.getByRole(
        AriaRole.BUTTON, new Page.GetByRoleOptions().setName(name).setExact(true));
  }

  /** Within the view on show. */
  Locator find(String selector) {
    return page.locator(".view:visible " + selector);
  }

  /** Replaces all the text in the editor on show. */
  void edit(String text) {
    find(".CodeMirror").click();
    page.keyboard().press("ControlOrMeta+A");
    page.keyboard().insertText(text);
  }

  void ask(String query) {
    button("Write a query").click();
    edit(query);
    button("Ask").click();
  }

  Locator verdict() {
    return find(".verdict");
  }

  void awaitVerdict(String title) {
    assertThat(verdict().locator("h2")).hasText(title);
  }

  /** Only those in sight exist. */
  Locator rows() {
    return find("[role=rowgroup] [role=row]");
  }

  Locator tally() {
    return find(".table .foot > span").first();
  }

  void filter(String text) {
    find("input[type=search]").fill(text);
  }

  Path export(String kind, Path folder) {
    Download download = page.waitForDownload(() -> button("Export " + kind).click());
    Path file = folder.resolve(download.suggestedFilename());
    download.saveAs(file);
    return file;
  }
}
