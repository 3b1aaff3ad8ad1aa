import { createHash } from "node:crypto";

function formatHashSource(text) {
  return `'sha256-${createHash("sha256").update(text).digest("base64")}'`;
}

/**
 * Moves the script and the style sheet of index.html into it, so that the page is one response.
 * The gateway sends index.html.csp as its Content-Security-Policy, which allows only those two.
 */
export const inlinePage = {
  name: "inline-page",
  enforce: "post",
  generateBundle(_, bundle) {
    const page = bundle["index.html"];
    const inlineFile = (tagPattern, formatElement) => {
      const [tag, fileName] = tagPattern.exec(page.source);
      const text = bundle[fileName].code ?? bundle[fileName].source;
      if (/<\/(script|style)|<!--/i.test(text)) this.error(`${fileName} would end its element`);
      page.source = page.source.replace(tag, () => formatElement(text));
      delete bundle[fileName];
      return formatHashSource(text);
    };
    const styleHash = inlineFile(
      /<link rel="stylesheet"[^>]* href="\/([^"]+)">/,
      (text) => `<style>${text}</style>`,
    );
    const scriptHash = inlineFile(
      /<script [^>]* src="\/([^"]+)"><\/script>/,
      (text) => `<script type="module">${text}</script>`,
    );
    const directives = [
      "default-src 'self'",
      `script-src 'self' ${scriptHash}`,
      `style-src ${styleHash}`,
      "img-src 'self' data:",
      "media-src blob:",
      "frame-ancestors 'none'",
    ];
    this.emitFile({ type: "asset", fileName: "index.html.csp", source: directives.join("; ") });
  },
};
