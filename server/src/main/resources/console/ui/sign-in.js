import { setAddress, address, startSession } from "../api/session.js";
import { field, form, h } from "./dom.js";

export function signInView(knownPeer, failure) {
  const peer = h("input", {
    required: true,
    value: knownPeer,
    autocomplete: "username",
    autocapitalize: "off",
    spellcheck: "false",
  });
  const token = h("input", { required: true, type: "password", autocomplete: "current-password" });

  function signIn() {
    const name = peer.value.trim();
    startSession(name, token.value.trim());
    setAddress({ ...Object.fromEntries(address()), peer: name });
    location.reload();
  }

  queueMicrotask(() => (knownPeer ? token : peer).focus());
  return h(
    "main.sign-in",
    {},
    form(
      "form.card",
      signIn,
      h("h1.brand", {}, h("img", { src: "/console/icon.svg", alt: "" }), "Peerlog"),
      h("p.hint", {}, "Sign in to a peer that this node hosts, with a token from its owner."),
      failure,
      field("Peer", peer),
      field("Token", token),
      h("button.primary", {}, "Sign in"),
    ),
  );
}
