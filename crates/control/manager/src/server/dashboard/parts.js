// Elements and units. Text only ever becomes a text node, since nodes and gateways choose their own names.

export const byId = id => document.getElementById(id);

export function make(tag, classes, ...children) {
  const element = document.createElement(tag);
  if (classes) element.className = classes;
  element.append(...children);
  return element;
}

export function bar(share) {
  const filled = make("div");
  filled.style.width = `${100 * Math.min(share || 0, 1)}%`;
  return make("div", "bar", filled);
}

function scaled(value, step, units) {
  let at = 0;
  while (value >= 999.5 && at < units.length - 1) [value, at] = [value / step, at + 1];
  return Number(value.toPrecision(3)) + units[at];
}

export const whole = value => value.toLocaleString("en");
export const count = value => scaled(value, 1000, ["", "k", "M", "G"]);
export const bytes = value => scaled(value, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
export const micros = value => (value == null ? "–" : scaled(value, 1000, [" µs", " ms", " s"]));
export const clock = millis => new Date(millis).toLocaleTimeString("en-GB");

export function roughly(seconds) {
  if (seconds < 90) return `${seconds} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
