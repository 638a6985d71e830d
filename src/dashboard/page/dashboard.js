'use strict';

const REFRESH_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 15000;
// A sample is normally at most 2.5 s old: its interval, a silent node's timeout, and one refresh.
const MAX_SAMPLE_AGE_S = 4;
const MAX_LISTED_GROUP_COUNT = 8;
const MAX_DETAILED_SHARD_COUNT = 12;
const MAX_FAILED_NODE_COUNT = 6;
const RECENT_REFUSAL_AGE_S = 60;
const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';

let latestOverview = null;
let sampleTimeMs = Date.now();  // On the browser's clock, which may differ from the server's.
let requestError = null;

// Strings among `children` become text nodes, so no value is ever parsed as markup.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// `state` is a class that sets a color, or false for the default color.
const createText = (tag, state, text) => createElement(tag, state ? `colored ${state}` : '', text);

function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement('p', 'secondary', emptyText);
  const createRow = (tag, cells) =>
    createElement('tr', '', ...cells.map((cell) => createElement(tag, '', cell)));
  return createElement(
      'table', '', createRow('th', headings), ...rows.map((row) => createRow('td', row)));
}

// Changes only the nodes that differ, which preserves a text selection or an open tooltip.
function updateChildren(parent, children) {
  if (parent.childNodes.length !== children.length) {
    parent.replaceChildren(...children);
    return;
  }
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (child.cloneNode().isEqualNode(current.cloneNode())) {
      updateChildren(current, [...child.childNodes]);
    } else {
      current.replaceWith(child);
    }
  });
}

const setChildren = (id, children) => updateChildren(document.getElementById(id), children);
const setText = (id, text) => setChildren(id, [document.createTextNode(text)]);

// A count is null while its slice's owner is silent.
const formatNumber = (number) =>
  number === null ? 'unknown' : Math.round(number).toLocaleString('en-US');
const formatLowerBound = (number, isExact, format = formatNumber) =>
  isExact ? format(number) : number > 0 ? `≥ ${format(number)}` : 'unknown';
const formatCount = (count, noun) => count === null ?
  `unknown ${noun}s` : `${formatNumber(count)} ${noun}${count === 1 ? '' : 's'}`;
const formatPercent = (fraction) => fraction === null ? 'unknown' : `${(100 * fraction).toFixed(1)}%`;

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

// `suffix` follows each of `markedReasons`.
function formatRefusals(refused, markedReasons = [], suffix = '') {
  return Object.entries(refused).filter(([, count]) => count > 0).map(([reason, count]) =>
    `${formatNumber(count)} ${reason}${markedReasons.includes(reason) ? suffix : ''}`).join(', ');
}

// Maps each name in the problems' `field`, "nodes" or "slices", to its highest severity.
function mapSeverities(problems, field) {
  return new Map([...problems].reverse().flatMap(
      (problem) => problem[field].map((name) => [name, problem.severity])));
}

function renderProblems({problems, failed_nodes: failedNodes}) {
  const labels = failedNodes.slice(0, MAX_FAILED_NODE_COUNT).map(({id, state}) => `${id} ${state}`);
  if (failedNodes.length > labels.length) {
    labels.push(`and ${formatNumber(failedNodes.length - labels.length)} more`);
  }
  setChildren('failed-nodes', labels.map((label) => createElement('span', 'badge down', label)));
  setChildren('problems', problems.map((problem) => {
    const message = createElement('span', 'message', problem.message);
    message.title = [...problem.nodes, ...problem.slices].join(' ');
    const item = createElement('li', problem.severity,
        createText('b', problem.severity, problem.severity), message,
        createElement('span', 'secondary',
            `for ${problem.is_start_known ? '' : 'at least '}${formatDuration(problem.duration_s)}`));
    item.dataset.kind = problem.kind;
    return item;
  }));
}

// The vertical axis starts at 0. A null value interrupts the line.
function createSparkline(values) {
  const chart = document.createElementNS(SVG_NAMESPACE, 'svg');
  chart.setAttribute('viewBox', `0 0 ${Math.max(1, values.length - 1)} 1`);
  chart.setAttribute('preserveAspectRatio', 'none');
  const maximum = Math.max(1, ...values);
  const line = chart.appendChild(document.createElementNS(SVG_NAMESPACE, 'path'));
  line.setAttribute('d', values.map((value, index) => value === null ? '' :
    `${(values[index - 1] ?? null) === null ? 'M' : 'L'}${index},${1 - value / maximum}`).join(''));
  return chart;
}

function renderTraffic({traffic, is_session_count_known: isCountKnown}) {
  const labels =
      {sessions: 'Sessions', new_flows: 'New flows/s', packets: 'Packets/s', refusals: 'Refused/s'};
  setChildren('traffic', Object.entries(labels).map(([name, label]) => {
    const values = traffic[name];
    const isWarning = name === 'refusals' && values.at(-1) > 0;
    const isComplete = name === 'sessions' ? isCountKnown : traffic.are_rates_complete;
    const text = values.length > 0 ? formatLowerBound(values.at(-1), isComplete) : '–';
    const tile = createElement('div', `panel ${isWarning ? 'warning' : 'info'}`,
        createElement('dt', 'secondary', label),
        createElement('dd', '', createText('span', isWarning && 'warning', text),
            createSparkline(values)));
    tile.title = `Peak in ${values.length} s: ${formatNumber(Math.max(0, ...values))}`;
    return tile;
  }));
}

const isClosed = (slice) => slice.closed_seconds > 0;
const isGroup = (slice) => slice.kind === 'shared' || slice.kind === 'dedicated';

function renderTotals(overview) {
  const {slices, shards} = overview;
  const countReady = (items, isReady) =>
    ({ready: items.filter(isReady).length, total: items.length});
  const hasEgress = overview.problems.every((problem) => problem.kind !== 'no_egress');
  const sliceShare = countReady(slices, (slice) =>
    hasEgress && slice.routed && slice.protected && !isClosed(slice));
  sliceShare.total += overview.unreported_slice_count;
  const fullest = Math.max(0, ...slices.map((slice) => slice.port_utilization ?? 0));
  const shares = {
    'Slices working': sliceShare,
    'Shards ready': countReady(
        shards.filter((shard) => !shard.is_stopped_after_drain), (shard) => shard.ready),
    'Routers ready': overview.routers,
    'Hosts ready': overview.hosts,
  };
  const totals = [
    ...Object.entries(shares).filter(([, {total}]) => total > 0).map(([label, {ready, total}]) =>
      [label, `${formatNumber(ready)} / ${formatNumber(total)}`, ready < total && 'critical']),
    ['Fullest slice', formatLowerBound(fullest, overview.is_session_count_known, formatPercent)],
    ['Map version', overview.map_version ?? 'unknown'],
  ];
  if (sliceShare.total === 0 && !overview.are_all_slices_listed) {
    totals.unshift(['Slices working', 'unknown', 'critical']);
  }
  setChildren('totals', totals.map(([label, value, state]) => createElement(
      'div', '', createElement('dt', 'secondary', label), createText('dd', state, value))));
}

function createBar(fraction, state) {
  const fill = createElement('div', '');
  fill.style.width = formatPercent(fraction ?? 0);
  return createElement('div', `bar ${state}`, fill);
}

function createPortBar(slice) {
  const bar = createBar(slice.port_utilization, slice.severity ?? 'healthy');
  bar.title = `${slice.prefix}: ${formatPercent(slice.port_utilization)} of ports in use`;
  return bar;
}

// A group's counts cover all its prefixes.
function formatSliceName(slice) {
  const lines = [...slice.prefixes];
  if (slice.unlisted_prefix_count > 0) lines.push(`and ${slice.unlisted_prefix_count} more`);
  return lines.join('\n') + (isClosed(slice) ? ' closed' : '');
}

function createSliceTable(slices) {
  const rows = slices.map((slice) => [
    createText('span', slice.severity, formatSliceName(slice)),
    createText('span', slice.owner !== slice.native_shard && 'warning', slice.owner),
    createText('span', !slice.protected && 'critical', slice.buddy ?? 'none'),
    formatNumber(slice.session_count),
    createElement('div', 'bars', createPortBar(slice),
        createElement('span', '', formatPercent(slice.port_utilization))),
  ]);
  return createTable(['Slice', 'Owner', 'Buddy', 'Sessions', 'Ports'], rows, 'No slice is reported.');
}

const listShards = (slices, role) =>
  [...new Set(slices.map((slice) => slice[role] ?? 'none'))].join(', ');

function createSliceSummary(shard, slices) {
  const owners = listShards(slices, 'owner');
  return createElement('div', '',
      owners === shard.id ? '' : createText('p', 'warning', `served by ${owners}`),
      createElement('div', 'bars', ...slices.map(createPortBar)));
}

function getShardState(shard) {
  if (shard.is_stopped_after_drain) return 'drained';
  if (shard.state !== 'active' || !shard.evacuating) return shard.state;
  return shard.safe_to_stop ? 'evacuated' : 'evacuating';
}

function createProgress(shard, state, severity) {
  const {progress, safe_to_stop: isSafeToStop, is_stopped_after_drain: isStopped} = shard;
  if (['active', 'down', 'unknown'].includes(state)) return '';
  if (isStopped) return createText('p', state, 'stopped');
  const verdict = isSafeToStop ? 'safe to stop' : 'not safe to stop';
  if (!progress) return createText('p', state, verdict);
  const remaining = [formatCount(progress.replica_count, 'replica')];
  if (state === 'draining') remaining.unshift(formatCount(progress.session_count, 'session'));
  return createElement('div', 'progress', createBar(progress.fraction, severity ?? state),
      createText('p', severity ?? state, `${remaining.join(' and ')} left: ${verdict}`));
}

function createShardCard(shard, slices, severity, isCompact) {
  const state = getShardState(shard);
  const sessionCount = shard.session_count;
  const domain = shard.failure_domain && `domain ${shard.failure_domain}`;
  const details = [shard.prefix, formatCount(sessionCount, 'session'), domain].filter(Boolean);
  const refusals =
      isCompact ? '' : shard.is_refused_known ? formatRefusals(shard.refused) : 'unknown';
  const card = createElement('article', `panel ${state === 'down' ? state : severity ?? state}`,
      createElement('header', '', createElement('h3', '', shard.id),
          createElement('span', `badge ${state}`, state)),
      createElement('p', 'secondary',
          isCompact ? formatCount(sessionCount, 'session') : details.join(' · ')),
      isCompact ? createSliceSummary(shard, slices) : createSliceTable(slices),
      createProgress(shard, state, severity),
      refusals && createElement('p', 'secondary', `refused: ${refusals}`));
  card.id = shard.id;
  if (isCompact) card.title = [...details, `buddy ${listShards(slices, 'buddy')}`].join('\n');
  return card;
}

function renderShards({shards, slices, problems}) {
  const sliceSeverities = mapSeverities(problems, 'slices');
  const nodeSeverities = mapSeverities(problems, 'nodes');
  const isCompact = shards.length > MAX_DETAILED_SHARD_COUNT;
  document.getElementById('shards').classList.toggle('compact', isCompact);
  setChildren('shards', shards.map((shard) => {
    const nativeSlices = slices.filter((slice) => !isGroup(slice) && slice.native_shard === shard.id)
        .map((slice) => ({...slice, severity: sliceSeverities.get(slice.prefix)}));
    return createShardCard(shard, nativeSlices, nodeSeverities.get(shard.id), isCompact);
  }));
}

// Lists the groups with a problem, and then those whose ports are fullest.
function renderAddresses({addresses, slices, problems}) {
  const severities = mapSeverities(problems, 'slices');
  const getRank = (group) => (group.severity ? 2 : 0) + (group.port_utilization ?? 0);
  const groups = slices.filter(isGroup)
      .map((slice) => ({...slice, severity: severities.get(slice.prefix)}))
      .sort((left, right) => getRank(right) - getRank(left));
  const hasDrain = ['draining', 'drained'].some((state) => addresses?.shared[state] > 0);
  document.getElementById('address-section').hidden = groups.length === 0 && !hasDrain;
  const children = Object.entries(addresses ?? {}).flatMap(([kind, counts]) => {
    const parts = Object.entries(counts).filter(([, count]) => count > 0)
        .map(([state, count]) => `${formatNumber(count)} ${state}`);
    return parts.length > 0 ? [createElement('p', '', `${kind}: ${parts.join(', ')}`)] : [];
  });
  if (groups.length > 0) children.push(createSliceTable(groups.slice(0, MAX_LISTED_GROUP_COUNT)));
  if (groups.length > MAX_LISTED_GROUP_COUNT) {
    children.push(createElement('p', 'secondary',
        `${formatCount(groups.length - MAX_LISTED_GROUP_COUNT, 'more group')}; ` +
        'see shardnat status --slices.'));
  }
  setChildren('addresses', children);
}

function renderTenants(
    {tenants, is_session_count_known: isCountKnown, are_refusals_complete: areRefusalsComplete}) {
  const rows = tenants.rows.map((tenant) => {
    const age = tenant.refusal_age_s;
    const suffix = age === null ? '' : ` (${age < 2 ? 'now' : `${formatDuration(age)} ago`})`;
    const state = age !== null && age < RECENT_REFUSAL_AGE_S && 'warning';
    return [createText('span', state, tenant.id),
      formatLowerBound(tenant.session_count, isCountKnown),
      tenant.session_cap === null ? 'none' : formatNumber(tenant.session_cap ?? null),
      createText('span', state, formatRefusals(tenant.refused, tenant.latest_reasons, suffix) ||
          formatLowerBound(0, areRefusalsComplete))];
  });
  const children =
      [createTable(['Tenant', 'Sessions', 'Cap', 'Refused'], rows, 'No shard reports a session.')];
  if (tenants.unlisted_refused_count > 0) {
    children.push(createElement('p', 'secondary',
        `${formatCount(tenants.unlisted_refused_count, 'more tenant')} had refusals; ` +
        'see shardnat tenant list.'));
  }
  if (!isCountKnown) {
    children.push(createText('p', 'warning', 'These counts omit slices whose owner is silent.'));
  }
  if (!areRefusalsComplete) {
    children.push(createText('p', 'warning', 'The refusals of silent shards may be missing.'));
  }
  setChildren('tenants', children);
}

function renderBilledTraffic({busiest_tenants: tenants, are_billed_rates_complete: isComplete}) {
  const formatRate = (bytesPerSecond) =>
    formatLowerBound(bytesPerSecond * 8e-6, isComplete, (rate) => rate.toFixed(2));
  const rows = tenants.map((tenant) =>
    [tenant.id, formatRate(tenant.outbound_bytes_per_s), formatRate(tenant.inbound_bytes_per_s)]);
  const emptyText = isComplete ? 'No shard reports traffic.' : 'unknown';
  setChildren('billed-traffic', [createTable(['Tenant', 'Outbound', 'Inbound'], rows, emptyText)]);
}

function renderEvents(id, events) {
  const rows = events.map((event) => createElement('p', 'event',
      createElement('span', 'secondary',
          `${event.time.slice(5, 10)} ${event.time.slice(11, 19)} UTC`),
      createText('span', event.severity, event.message),
      createElement('span', '', `${event.name}: ${formatCount(event.slice_count, 'slice')} ` +
          `to ${event.nodes.join(', ')}`)));
  setChildren(id, rows.length > 0 ? rows : [createElement('p', 'secondary', 'None reported.')]);
}

function renderOverview(overview) {
  renderProblems(overview);
  renderTraffic(overview);
  renderTotals(overview);
  renderShards(overview);
  renderAddresses(overview);
  renderTenants(overview);
  renderBilledTraffic(overview);
  renderEvents('failovers', overview.failovers);
  renderEvents('handoffs', overview.handoffs);
  setText('sample-time', `sampled at ${overview.sample_time.slice(11, 19)} UTC`);
}

// Runs on its own timer too, because a request to a server that hangs does not fail.
function renderState() {
  const ageSeconds = (Date.now() - sampleTimeMs) / 1000;
  const isStale = requestError !== null || ageSeconds > MAX_SAMPLE_AGE_S;
  const staleState = requestError === null ? 'stale' : 'disconnected';
  const state = isStale ? staleState : latestOverview?.state ?? 'loading';
  document.body.classList.toggle('is-stale', isStale);
  document.getElementById('stale-notice').hidden = !isStale;
  setText('stale-notice', [
    latestOverview ? `This sample is ${formatDuration(ageSeconds)} old.` : 'There is no sample.',
    requestError ?? 'The dashboard server is not delivering a newer one.'].join(' '));

  const badge = document.getElementById('health');
  if (badge.textContent === state) return;
  badge.className = `badge ${state}`;
  badge.textContent = state;
  document.title = `shardnat: ${state}`;
  const color = getComputedStyle(badge).backgroundColor;
  document.getElementById('icon').href = 'data:image/svg+xml,' + encodeURIComponent(
      `<svg xmlns="${SVG_NAMESPACE}" viewBox="-1 -1 2 2"><circle r=".8" fill="${color}"/></svg>`);
}

async function refreshPage() {
  const requestTimeMs = Date.now();
  try {
    const response = await fetch('overview', {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    const body = await response.json();
    if (!response.ok) throw new Error(body.error);
    if (body.sample_time !== latestOverview?.sample_time) renderOverview(body);
    latestOverview = body;
    sampleTimeMs = requestTimeMs - 1000 * body.sample_age_s;
    requestError = null;
  } catch (error) {
    requestError = `The request to the dashboard server failed: ${error.message}`;
  }
  renderState();
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setInterval(renderState, REFRESH_INTERVAL_MS);
refreshPage();
