// Numbers as people read them, and elements. Text reaches the page only through `element`, never as markup.

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

export const byId = (id) => document.getElementById(id);
export const count = (number) => Math.round(number).toLocaleString("en");
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");
const short = (number) => String(Number(number.toPrecision(3)));

export function size(bytes) {
  const power = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${short(bytes / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][power]}`;
}

export function duration(ms) {
  const [unit, name] = [[3.6e6, "h"], [6e4, "min"], [1000, "s"]].find(([unit]) => ms >= unit) ?? [1, "ms"];
  return `${short(ms / unit)} ${name}`;
}
