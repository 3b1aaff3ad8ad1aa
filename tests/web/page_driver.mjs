// Drives one page for tests/e2e/browser.py. Each input line is a JSON array: the name of a method
// of Puppeteer's Page, such as "goto" or "mouse.move", then its arguments. Each output line has its
// result or its error.
import { createInterface } from "node:readline";
import { launchBrowser } from "./browser.mjs";

const browser = await launchBrowser(process.argv[2]);
try {
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  const pageErrors = [];
  page.on("pageerror", (error) => pageErrors.push(`uncaught in the page: ${error.message}`));
  page.on("dialog", (dialog) => dialog.accept());
  for await (const line of createInterface({ input: process.stdin })) {
    const [path, ...parameters] = JSON.parse(line);
    const [method, member] = path.split(".").reverse();
    const reply = await (member ? page[member] : page)[method](...parameters).then(
      (result) => ({ result: method === "evaluate" ? result : null, error: pageErrors.shift() }),
      (error) => ({ error: error.message }),
    );
    console.log(JSON.stringify(reply));
  }
} finally {
  await browser.close();
}
